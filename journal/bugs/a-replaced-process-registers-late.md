# A replaced process took the node's address back, for good

Status: fixed

Found by: the seeded simulation.

**How it showed.** Seed 700731 of `an_operators_changes_and_mistakes_break_no_promise` did not settle. A node was frozen just after a restart, and a new machine took its number and registered. The old process woke,
and stopped within a quarter of a second, as it must. But from then on the layout listed the node at the old machine's addresses, until the new process was restarted. No write was lost, and no answer was wrong.

**Cause.** A process registers its addresses once, when it starts, and nothing ties that request to the process that made it. The old one had been frozen before it found itself registered, so it could still ask.
By reading, it went through a peer (`Introduce`), which does not know that its caller has been replaced. A request that is delayed on the way would do the same.

**Fix.** A running node compares the layout with its own addresses at each `review_interval`. If they differ, it has the voters confirm the layout, and registers again (`membership/supervision.rs`).
A process that has been replaced stops at that confirmation, so the two do not take turns. A node that has been retired is not in the layout, and does nothing.

**Cost.** None. The wrong addresses can still be listed for about two seconds.

**Test.** replicas: `a_node_registers_again_if_the_process_that_it_replaced_is_registered_late`, for a voter and for another node. It fails without the fix. The seed fails on the commit before the fix, and passes with it.

**Attempts to break it.** A node that is listed at the wrong address still reaches the voters, since peers keep the address of their last connection. No way was found for two processes to take turns.
With real processes, the old one was frozen 20, 100 and 300 ms into its start, and woken once its successor was ready. It stopped each time, and the layout kept the new address.

# J69: slow connections stop reads and writes for ten seconds

Status: partly fixed

Found by: the checker's `slow-dials:zone` [on 99 nodes](../runs/overload-on-six-and-99.md). A zone restarts, and each new connection takes 3 s.

| what the other zones waited for | fix |
| --- | --- |
| A new leader had to dial its followers before it could send entries. | After 100 ms, they go on the control connection. |
| Writers and feeds had to dial the new leader, or another source. | After 100 ms, such a call [borrows](../../crates/runtime/src/network/borrowing.rs) the control connection, if that answers a ping. |
| The first ping of a neighbour needed a connection, so a node that was serving looked silent, and queries left their zone. A task's question to its entry node did too, and gave up after 3 s. | They borrow the queries' connection. |
| To go round a replica that was only late, a query dialled another zone at each stage. | While connections take over 0.6 s to open, that counts in the choice of replicas. |

The first three were found in the simulation and by reading, and the last by reading the logs of a real run.

Seed 40099 on 99 nodes, with two such faults in each run. The stops include the clients' rest of 1.5 s. Four cores were full even without the fault.

| build | cores | reads stopped, s | writes |
| --- | --- | --- | --- |
| before | 4 | 12.3, 8.4 | 9.3, 7.2 |
| the first three fixes, in their first form | 4 | 12.1, 17.5 | 4.1, 5.7 |
| before | 8 | 7.8, 7.0 | 6.3, 5.0 |
| all four, in their first form | 8 | 4.6, 6.4 | 2.5, 2.6 |

**What is left.** A few queries in the other zones still took 3 to 5.5 s. I suppose that they had been steered to another zone before their node knew that connections were slow. The restarted nodes themselves need about three dials in a row before they answer.

**What failed.** At first a write borrowed without that ping. It then went into a cut, and its outcome was unknown where it had been refused. Keeping the voters' connections for entries open did the same. `a_voter_that_alone_held_writes_is_waited_for_and_brings_them_back` failed until both were changed.

**Cost.** A large record can hold up a ping or a heartbeat while its own connection opens. While connections are slow, a query may meet a frozen replica that it would have avoided, and is then hedged.

**Tests.** node, `replicas/slow_dials.rs`: `the_other_zones_go_on_while_the_leaders_zone_restarts` and `a_neighbour_that_serves_queries_is_not_silent_because_its_first_ping_needs_a_connection`, which both fail without the fix.
`a_query_does_not_wait_for_connections_to_go_round_a_replica_that_was_only_late` was not run without it.

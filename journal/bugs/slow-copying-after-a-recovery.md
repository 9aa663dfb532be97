# Replicas come back too slowly after a recovery that kept only one

Status: tried

Found by: the simulation, in seed 22 of `a_zone_with_several_copies_recovers_whole_writes_or_refuses`.

**How it showed.** A recovery kept one replica of a shard that needs twelve, and the cluster was not whole within the test's limit: the time to copy the surviving stores twice, and 90 s. No data was lost, and no answer was wrong.
At first [the limit was lengthened](../replaced-tests.md#the-time-for-copying-after-a-recovery), which hid the fault. It is as it was again.

**Cause.** A node lent a shard to two borrowers at a time, and they shared its `copy_bytes_per_second`. So neither could lend in its turn until the time of two copies had passed. Twelve replicas took the time of five copies, where four are enough.

**Fix.** [A loan is exclusive](../../crates/node/src/replicas/lend.rs) while its borrower keeps up with the lender's pace, so the replicas can double in the time of each copy. A second borrower is let in as before if the first has not read for a second,
or spends over a fifth of its time on anything but waiting for that pace. Only a node's first loan of a shard from one process is exclusive, so one that keeps starting again starves nobody. A repair from damaged replicas never waits for exclusivity.

**Cost.** A borrower that is turned away asks again after up to 2 s, so each round of copies can begin that much late. A lender remembers which nodes it has lent each shard to.

**What is left.** Only a whole replica is lent, so doubling is the most that the pace allows. Further copies also waited until [each zone has its first replica](../more-copies.md#what-the-simulation-found), so one lender stood idle in the second round: one replica became 2, 3, 6 and 12.
Seven to twelve replicas thus took the time of four copies, which is over the limit once a copy takes 45 s. Lending to two at a time needs at least as long.
Of the simulation's seeds 0 to 399, seed 328 **failed** in this way when the fix was made: it has seven replicas, and each copy took 47 s. CI runs seeds 0 to 59, as it did before. A change of timing redraws them all.
That needs three replicas of a shard in some zone, and a recovery that can keep only one of them. No document promises that time, and a higher `copy_bytes_per_second` shortens it.
Seed 15 later failed in the same way, with seven. With over two copies for each zone, a further one now begins as soon as there are more sound replicas than builders, so each first replica still has a lender, and one becomes 2, 4 and 8. For more, a node would have to lend files that it is still receiving, or read one checkpoint from several lenders. Neither was tried: files are checked only once the copy is whole, and each replica has files of its own.

**Tests.** In replicas, `lending.rs`:

- `twelve_replicas_are_back_in_time_after_a_recovery_that_kept_one` fails without the fix, with nine replicas back.
- `a_borrower_in_trouble_keeps_no_other_waiting` has a borrower that is dead, frozen or cut off, that keeps restarting, or whose disk is stalled, slow or full. It fails if exclusivity never ends, and if every loan is exclusive.
- `eight_larger_replicas_are_back_in_time_after_a_recovery_that_kept_one` needs that idle lender. Its first draft failed, since it asked for eight replicas of a cluster that keeps six.
- `nine_larger_replicas_are_back_in_time_after_a_recovery_that_kept_one` shows what is left, and is expected to fail. It fails without the fix too.

# J4: simulation seeds that failed

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** About one fresh run in 5,000 to 10,000 failed, so any change of timing could turn CI red. Each of these seeds was replayed on 3cbfda1.

| seeds | cause | fix |
| --- | --- | --- |
| 601580, 606734 | The storm flipped a bit in an index of the zone's only replica, and the recovery was refused. | [B9](b9-one-damaged-ordering.md) |
| 602551 | The same, in the dictionary, so the refusal was right. The test then asked for a plan "without the damage", but undid only the bit that it had flipped itself. | The test, 2 |
| 100355, 509673, 703271 | A run of the zone's only real replica of a shard was damaged, and beside it lay a store that had synced nothing. The recovery was refused. | B9 |
| 602067 | An image of a simulated disk kept a flipped bit, but forgot that the test had flipped it. The judge took the bad checksum for the system's doing. | The test, 1 |
| 609343 | A bit flipped in the founder's `base` before any other voter had a copy. Its one entry was intact, but of no use without that file. | [A9](a9-logs-damaged-in-different-places.md): `base` holds two copies |
| 700140 | In a cluster of one zone, shards moved to folders that stood in for unmounted disks. One disk was still away, so the cluster was not whole. The operator then put the empty disks back, and so destroyed the only copy of three shards. | The test, 3 |

The seven seeds of recoveries passed with the first form of B9's fix and changes 1 and 2 on top of 3cbfda1, whose timing that keeps but for a longer manifest. Seed 700140 passed with change 3 alone.
Later changes redraw every seed, so the evidence is in the tests of each cause.

**What changed in the tests.**

1. An image of a disk keeps the record of its flipped bits. A bad checksum in a file that no test has flipped still fails the run.
2. Before the second plan, the storm's flips in the stores are undone too. That alone would have excused the needless refusals of the first row. So the judge (`remains.rs`) now counts a store that can be repaired as
   sound: a refusal because of a damaged ordering or manifest fails the run, and the recovery must reach that store's commit. Before, it was excused.
3. The operator already spared a stand-in folder with the only replica of a shard, but only in a cluster that was whole. It now also does so if the log has a leader and the disk to be put back holds no run of any replica. With more zones no folder is spared, as before.

The rule that blank stores which cover all the data forbid a refusal is unchanged. So the third row could still fail if the bit hits a dictionary; we have seen no such run.

**Another cause, found since.** In seed 64 of `a_zone_with_several_copies…`, a loan lapsed while its borrower waited for the lender's own pace, and a minute's copy began again. A loan now lasts while a read of it is under way
(replicas: `a_loan_does_not_lapse_while_its_borrower_waits_for_the_lenders_pace`).

**Cost.** None.

# J10: old folders that are a majority serve out of the others' reach

**Found by** the developers, who [argued](b3-old-disks-of-former-voters.md) that no fix is possible. Another has checked that, by reading.

Each case has a twin in which the same nodes have the same files and hear the same messages, and in which they must serve. No rule can act differently in the two.

| case | its twin |
| --- | --- |
| A copy of a zone that was recovered with `--single-copy` | That zone restarts, and is still alone. Without the flag it [takes no writes](b2-old-disk-of-a-recovered-node.md) in either. |
| Copies from before the cluster grew, with the file of that time | The cluster never grew, and has had a power cut. |
| Copies of all members but those that were retired or given up | A power cut at that time, with those machines gone for good. |
| Replaced processes that still run, and are most of the voters that they know | The other voters are down, and a majority goes on. |

| tried on paper | why it fails |
| --- | --- |
| Refuse a folder that has rested for long | A copy can be a minute old, and an outage a week long. |
| Leases | A majority of old voters renews its own. |
| New keys or certificates at each change of members | The copies have the old ones, and talk only to each other. |
| Ask the operator at every cold start | A power cut would need one, and the fourth case has no start. |

The argument ends as soon as one message from a newer node arrives, or the cluster's file names one. Then [they stop](b4-two-histories-mix.md), or wait. So no part was found that it leaves uncovered.

**Test.** replicas: `an_old_copy_of_a_recovered_zone_that_went_on_alone_is_not_mixed_with_the_others` shows only that the histories stay apart.

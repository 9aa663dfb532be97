# The audit of reads

**The problem.** A token read diagnoses, a wrong token was refused, and an administrator dumped the store. None left a line.

| question | chosen | why not otherwise |
| --- | --- | --- |
| Where records are kept | In files of the node that answers | In the commit log each read would be a write to two zones, and reads would stop with writes. The price is one copy, so the manual says to ship them. |
| Which routes | All, around the guard, with a closed list of quiet ones | A list of routes to record misses the next one. |
| Which graphs | All that the token may read, unless the handler narrows that by the plan | The graphs that a scan really touched are known only on the shards, after a stream has begun. And an empty answer tells of a graph too. |
| The hash's key | One for each node, in its folder | A cluster has no shared secret unless it has `peers.key`, and that changes. `--query` has each node hash the text. |
| A change of a token | A record before, and one after | A crash between the commit and the record would hide it. |
| A write on a node that cannot record | Refused before it begins, or else a 504 | A 503 says that nothing changed. |
| Room | Each file is allocated twice its 16 MiB | A separate file of ballast could be taken by a merge in the moment after it was removed. |
| A flood of refusals | 200 and then one a second, for strangers and for tokens apart; the rest are counted | With one allowance, a stranger could hide a token's refusals. |

With the audit off, a request pays one branch in the guard and one in each handler that would narrow the graphs.

## Cost

Records share a sync. While requests overlap, syncs are at least 2 ms apart. A lone client's are not delayed.

`scripts/trust-costs` sent look-ups to one of six nodes with 100 million triples, on one idle machine. These are the microseconds of CPU that all nodes spent for each, in three runs. The runs without the audit came first, and were not alternated with the others.

| clients | off | on |
| --- | --- | --- |
| 16 | 760, 762, 605 | 646, 618, 771 |
| 1 | 1,277, 1,265, 1,017 | 1,675, 1,558, 1,312 |

With 16 clients the cost is lost in a noise of about 20%, so the aim of 10% is neither shown nor refuted. **A lone client misses it,** by about 26%, since each of its queries has a sync of its own.
The gap's own gain was not measured, and nor was the cost with the audit off. The room that is set aside has no test on a disk that is really full.

# The open issues and their tests

[The manual](../../docs/limits.md#known-issues) describes each issue for users. This list, from the start of version 0.3.0's last fixes, says where each is explained or shown.
A script is in `tests/known_bugs/`, or in its `fixed/` once the issue has ended.

| when | account or script |
| --- | --- |
| A limited token's update reads beside more hidden writes than the log remembers, or a hidden load of over 1,024 graphs. | [S18-conflicts-with-hidden-writes](S18-conflicts-with-hidden-writes.md) |
| After a purge, one update deletes erased triples again, and is unusually large. | [R6-delete-stores-erased-text](R6-delete-stores-erased-text.md) |
| On most of the commit log's machines at once, both files that say how far it went are damaged. | [most-voters-lose-both-ends](most-voters-lose-both-ends.md) |
| A voter's disk has been full for more than a few MiB of writes, and then the leader is lost. | [voter-left-behind-on-a-full-disk](voter-left-behind-on-a-full-disk.md) |
| A voter comes back to a trimmed log on a full disk, while a second zone is down. | [discarding-only-behind-the-base](../discarding-only-behind-the-base.md) |
| All nodes lose power, and one voter has both a full disk and a torn last entry in its log. Or its note is damaged, and the disk has no room to mend that. | `torn-segment-on-a-full-disk.py` |
| A node, the leader or a zone is lost while all cores are busy. | [i1-fault-on-busy-cores](i1-fault-on-busy-cores.md) |
| All three replicas of a shard are lost, and their nodes are half of the voters. | [p37-six-nodes-and-a-lost-shard](p37-six-nodes-and-a-lost-shard.md) |
| There are two zones with one voter each, and one dies. | [p62-one-vote-in-each-of-two-zones](p62-one-vote-in-each-of-two-zones.md) |
| A client keeps over 32 KiB of requests pipelined on one connection for over half a minute. | [pipeline-that-fills-its-socket](pipeline-that-fills-its-socket.md) |
| An old disk has lost all three object orderings of a shard, and has heard of a purge that erased a hub. | `R7-old-disk-without-an-object-side.py` |
| A recovery keeps only one of a shard's nine or more replicas. | [slow-copying-after-a-recovery](slow-copying-after-a-recovery.md) |
| A node that copies a shard restarts, or has no lender for ten minutes. | [J59-copy-begins-again](J59-copy-begins-again.md) |
| Other programs keep a node's cores busy. | [J50-long-work-on-busy-cores](J50-long-work-on-busy-cores.md) |
| A `SERVICE` stops at its limit on solutions, under an `ASK` or a `LIMIT` that needs fewer. | `J31-part-of-a-cut-answer-is-enough.py` |
| A sort's longest keys come first in its scan. | `J81-longest-sort-keys-come-first.py` |
| A write token's load is slow. | `J44-open-load-holds-up-a-purge.py` |
| A form has over 16 KiB, and the OpenID provider is silent. | [S10-jwt-outlasts-the-timeout](S10-jwt-outlasts-the-timeout.md) |
| Hundreds of clients keep the cores full. | [refused-before-a-second](refused-before-a-second.md) |
| One client floods the cluster with several times its top rate, or sends dozens of huge queries to nodes that share a machine. | [others-refused-beside-hogs](others-refused-beside-hogs.md) |
| A search names an unusual Lucene field in capitals, as in `GENE:abc`. | `field-in-capitals.py` |
| A token that is limited to graphs sends a `LIMIT` or `ASK` over a huge product, or a huge pattern with an expression or with no subject that is in all its rows. | `huge-join-of-a-limited-token.py` |
| A `SERVICE` is joined only on labels, numbers, dates or other typed values. | [terms-sent-to-a-service](../terms-sent-to-a-service.md) |
| A cluster is retired down to one zone, whose only voter holds no replica or only second copies, and its commit log has damage that the scrub has not reached. | [last-zone-keeps-a-damaged-replica](last-zone-keeps-a-damaged-replica.md) |
| In such a retirement, a node that stays restarts just after the others have lost their votes. | `alone/last-zone-restarts-as-the-others-leave.py` |
| A recovery has rebuilt a subject side. | [hub-move-blocks-a-revert-on-a-rebuilt-side](hub-move-blocks-a-revert-on-a-rebuilt-side.md) |
| The commit log's disks are full. | `backup-by-files-from-a-full-disk.py` |
| A release has barely 90% of its graph's triples, and others keep inserting and deleting there. | `J80-release-at-the-limit.py` |
| A backup by files runs. | `backup-by-files-holds-up-a-split.py`, `backup-by-files-reads-shared-files.py` |
| A backup in N-Quads is taken up again. | `backup-in-n-quads-begins-anew.py` |
| A large update or revert takes over 50 s. Or its token is limited to graphs, and it takes over 30 s, or works for seconds before its first changes, or loads and other large updates write what it reads. | `J49-long-update-gets-no-turn.py`, [J49-large-update-starves](J49-large-update-starves.md) |
| An update that is too large for one record of the log comes during a split. | `J51-large-update-waits-for-a-split.py` |
| Only one node of its zone has a new node's shards. | `copies-from-one-lender.py` |
| The only voter of a newly added second zone dies while votes move. | `new-zone-loses-its-only-vote.py` |
| A node restarts while another runs, but cannot dial out. | [I21-ready-means-reached](I21-ready-means-reached.md) |
| The other zones' answers are suddenly a quarter of a second late. | [election-after-a-slow-spell](election-after-a-slow-spell.md) |
| There are very many elections. | `J61-elections-grow-the-logs-state.py` |
| A limited token's large update that has shrunk to a small one by its next attempt waits about 5 s for its own turn, as do other writers of what it reads. | [J49-large-update-starves](J49-large-update-starves.md) |
| The workbench can take two seconds for a page of 600 rows. | [W9-long-page-freezes](W9-long-page-freezes.md) |
| With 1,000 nodes on 40 machines, and TLS, a sudden 200 queries a second once left the commit log without a leader. The causes that were found on one machine are fixed, but 40 machines were not tried again. Prefer one node on each machine. | [thousand-nodes-again](../runs/thousand-nodes-again.md), [Y3-cold-connections](Y3-cold-connections.md) |
| With `--band-literals`, and in clusters whose bands an earlier version set, literals have a band. When 399 large loads ran at once on machines of 2 cores, most failed at least once at the band for literals. Loaders now queue there, but that is untested at that size. A failed load adds no triple, and can be repeated. | [forty-billion-again](../runs/forty-billion-again.md#the-load) |
| If connections between nodes take seconds to open, a query can wait for one or two. Beyond 4 s, it can get a 503 although every node is up. | [J69-slow-connections-stop-reads](J69-slow-connections-stop-reads.md) |
| A node that gets only a few queries a second is slow to tell an overload. On 99 nodes the slowest 1% of answers took up to 3.6 s. With costly queries they took 22 s, and 429s outlasted the overload by over 3 s. | [overload-on-six-and-99](../runs/overload-on-six-and-99.md) |
| Far beyond the top rate on shared cores, the slowest 1% of writes took up to 24 s. | [check-of-running-ahead](../runs/check-of-running-ahead.md) |
| On full cores, a read of a lost shard once got a 429 in place of the 503 that names it. | [early-refusals](../early-refusals.md#a-lost-shard) |
| Three slowed nodes among 300 can keep the slowest queries over their limit. | [slow-shards](../slow-shards.md#slowed-nodes-are-forgiven-too-soon) |
| An update that is too large for one record of the log can stall for 15 s while a zone is silent. | [J51-large-update-stalls](J51-large-update-stalls.md) |

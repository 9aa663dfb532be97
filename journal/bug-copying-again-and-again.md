# A slow node may copy its shards again and again while bulk loads go on

Status: not reached

**How it showed.** On ea67435, three nodes took updates and bulk loads of up to 25,000 triples from six clients, on full cores. After a kill, `hexad cluster up` had not ended in 300 s. That breaks P59 of
[the list of promises](../docs/promise-list.md). The nodes' logs were not kept. In 382 more restarts under the same load it did not happen again, and the slowest took 32 s.

**Likely cause.** A load [goes on without a node](../docs/loading.md#what-a-load-waits-for) that is silent for about a second, and that node then copies its whole shard. If it is left out of another load during the copy,
it copies the shard again. The logs of those restarts show up to four such copies in a row, and copies of up to 20 s.

On 81be12b, a node was frozen for 1.5 s in every 5.5 s, and its copies were slowed to 14 s or more, while loads ran without a rest. In both of two runs it had begun its fourth copy after 120 s, and was not `ready`, nor 60 s after the loads and the freezes had ended.
On 2d26951 they ended after 45 s, in its third copy, and it was `ready` 31 s later. Without the freezes, one copy was enough, in four runs. That shows the loop, but not that it was what happened the first time.

**What it costs.** The node's zone counts for no write meanwhile, so writes wait if another zone fails. No write was lost, and no answer was wrong.

**What is left to try.** No fix has been tried. A replica could fetch only the files of the load that it lacks, or a load could wait longer for a replica that is copying.

**Test.** tests/known_bugs/P59-a-slow-node-copies-again.py shows the loop, and is expected to fail. It depends on the machine's speed.

# What broke at a thousand nodes

This is the first round at that size. [Cells](cells.md) have since replaced its relays, and [a gate](gate.md) has ended its collapse;
[runs/scale.md](runs/scale.md) has the set-up and the present figures. This round's reports are in
[results/scale/collapse](runs/results/scale/collapse). The machines were virtual and vary in speed. Changes
were made in groups, because each deployment took minutes, so **no single change below was measured alone.**

| build | what it was |
| --- | --- |
| A | 9094705 |
| C | 0fe3205 with e02a210 to e083c03, and 500 for `ROWS_PER_MESSAGE` |
| D | C with b77fe54, and a longer wait for relays that was not kept |

## The first try collapsed

Loading 2 billion triples worked at once. The main job did not: 11,673 of 11,964 queries failed, most with "the commit log
has no leader". On 250 nodes, where it merely fell behind, a profile had no peak. Writes alone kept a machine 28% busy;
with reads alone, the kernel and the tunnel took about as much as hexad. So the cost was messages, and we counted them.

| what | the arithmetic | the change |
| --- | --- | --- |
| Every replica hears of every commit. | 100 commits/s, 975 replicas, 2 messages: 195,000/s | The leader proposes in rounds, 150 µs apart for each replica above 48, and 60 ms at most (e02a210). Pacing the *feeds* would have made queries wait for their snapshot; pacing commits makes only writers wait. |
| Each sender writes to each relay. | One stage of "gene to trials" was 2,268 messages for 83,000 rows. | Fewer relays when there are many senders (c1f78c2). |
| A one-way batch was followed by a ping and a pong. | Three messages for one, on connections that are used every few seconds. | No ping; the kernel times the connection out (ea7433c). |
| A call that took 25 ms had its peer pinged. | A stage on 325 shards takes about that long to start, so load made more load. | The wait grows with the shards (c1f78c2, e083c03). |
| Each connection took a source port for itself. | 17,000 sockets on a machine, and 28,000 ports. "Address already in use" was the commonest reason for a failed attempt. | The port is chosen at `connect`. |

With those, 200 queries/s had a p99 of 266 ms over 30 s, after a warm-up at 50/s. We then stopped telling every node that a
query has ended (8090a8c): most hold nothing by then. We cannot show that it helped: the next run had 277 ms.

## Relayed against direct exchange

Direct exchange is build C with `RELAY_SAVING_MIN` set to 1e18; relayed is build D. Each figure is one `explain=analyze` of the
query that `hexad bench --print-queries` gives, run for the second time on the otherwise idle cluster of 325 shards. The time is the
sum of its stages. A longer comparison was spoilt by a mistake in our schedule.

| query | messages, relayed | direct | ms, relayed | direct |
| --- | --- | --- | --- | --- |
| gene to trials | 4,734 | 69,034 | 57 | 436 |
| evidence count | 4,488 | 68,788 | 74 | 408 |
| all paths | 5,954 | 70,254 | 56 | 396 |
| gene to disease | 1,782 | 2,284 | 27 | 30 |
| pipeline batch | 2,060 | 3,578 | 26 | 19 |

Relays ship the rows twice and add a stage, and still win about sevenfold on the long chains, where sending directly takes nearly a
message for each row. With 2,000 rows the extra stage costs a little more time than it saves, for 42% fewer messages. Since CPU for
messages is what limits the cluster, relays stay there too.

## A fault still collapses it

With one machine cut off, the cluster went to full CPU and stayed there for as long as the traffic lasted. A machine then had
70,000 sockets in place of 17,000. Four of our own remedies for *one slow node* were each sending work to other zones, over
connections that did not exist yet:

- an entry node with more than two queries running used another zone;
- a write's lookup was hedged after 60 ms, and the replica that lost was then avoided by queries too;
- an attempt gave up on a node after 400 ms;
- and, added that same hour, a failure made queries avoid all 25 nodes of its machine. That is right when a machine has
  died, since a query cannot wait for each in turn, and wrong when it is only busy.

b77fe54 makes the first three slower to act in a large cluster, and ignores the fourth when more than a sixth of a zone seems
down. We expected that to end the collapse. It did for a power loss, where connections are refused at once and nothing
stalls. It did not for a freeze or a cut. A fifth change, that replicas wait four times as long for their relay, was in
that run but is not kept: it fails the test that a commit gets past a frozen relay in 250 ms.

What is left is a loop through the client. It repeats any request that takes over half a second, up to twice: 24,000 repeats for
12,000 queries. That is 600 queries/s at a cluster that serves 362, so once a stall has made most answers late, they stay late. We
did not lengthen the client's patience to get a pass, and so do not know what a gentler client would see. The defect is ours
either way: admission counts only one node's own queries, so 200 entry nodes let in 16,000 at once, and the commit log
competes with them for CPU. A collapse can also keep a dead machine from being replaced, since a new leader
starts its wait for silent nodes again. The next things to try are admission by the delay that a node sees on *other* nodes, voters
with cores of their own, and connections to a shard's second replica that are opened before they are needed.

## Why four times the machines gave 2.1 times the queries

A wide stage costs at least four messages on every shard, whatever its rows. From 75 to 325 shards, "gene to trials" went from
1,586 to 5,712 messages with build A, for about the same rows. The rows' work is shared among more cores, but the messages' is not.
With 25 nodes on a machine, most of those messages go to the same 13 machines, and could travel together. That is what [cells](cells.md) do; they have replaced the relays.

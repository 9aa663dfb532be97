# The transport between nodes

**Problem.** A query sends thousands of small messages, so their cost is the cost of the query. And a firewall
that drops packets breaks no connection: after the cut heals, TCP's doubling back-off keeps the connection dead
for about as long again as the cut lasted.

## What was chosen

Plain TCP with our own 21-byte frames, one lazily dialled connection for each peer and lane, and one task for
each connection. gRPC and QUIC were not built or measured. They would bring stream multiplexing, which four
lanes give us well enough, and they would put a large library between the simulation's seam and our code.

## When to write: at once, or after yielding

The writer sends all that is queued whenever it is woken. Tokio runs a freshly woken task next, so I suspected
that the writer ran after every single message and never found two to join. One noisy run seemed to show it:
256 callers made fewer calls than 8. The usual cure is to yield once before writing. I tried both ways of
yielding (a one-line change each, after `filled.notified()` in `network/outbox.rs`), and counted writes with a
temporary counter.

`cargo run --release -p hexad-runtime --example transport`: 100-byte calls, both nodes in one process with two
threads. CPU is for request and reply at both ends: the median of three interleaved runs, on a shared machine
with a load of 35 on 32 cores. The counts of writes were steady; the times were not.

| | 1 caller | 8 callers | 256 callers |
| --- | --- | --- | --- |
| write at once | **19 µs**, 2 writes a call | 14 µs, 1.1 | 6 µs, 0.06 |
| `yield_now` first | 74 µs, 2 | 14 µs, 0.3 | 6 µs, 0.01 |
| wake itself and requeue | 45 µs, 2 | 13 µs, 0.3 | 5 µs, 0.02 |

The guess was wrong: a busy connection joins some 30 messages a write without help. Yielding saves system calls
in the middle, where it saves no time, and makes a lone message cost two to four times as much, probably because
it wakes a second thread. Among hundreds of peers most messages are lone ones, so we write at once.

## Noticing a dead connection

TCP keep-alive with `TCP_USER_TIMEOUT` needs no code, but it probes idle connections (a node among 1,000 has
thousands), cannot see a frozen process, whose kernel still answers, and cannot be simulated. So we ping, only
while a reply is due, and give up after three silent seconds. Linux retransmits after 0.2, 0.6, 1.4 and 3.0 s,
so a shorter cut costs at most 1.6 s more than it lasted; after a longer one we are dialling afresh, once a
second. Failing over sooner than that is the business of hedging, not of sockets.

Measured once each on the shared machine, by dropping one node's packets with nftables in a local cluster of six,
and polling it with `ASK` from the moment that the rule was removed:

| cut | 0.7 s | 1.8 s | 2.7 s | 4.2 s | 15 s | 30 s |
| --- | --- | --- | --- | --- | --- | --- |
| it answers again after | 0.14 s | 1.58 s | 0.78 s | 0.28 s | 0.34 s | 0.63 s |

At first every one-way message was followed by a ping too, and every accepted connection kept a timer ticking.
A cluster of 1,000 nodes showed that to be most of its idle work. Now rows and lone messages get no ping, and
`TCP_USER_TIMEOUT` breaks their connection after five seconds without an acknowledgement. The table is from before.

Two details came from asking what a false alarm would look like. Silence is counted in ticks, because a node
that wakes from a pause would otherwise drop every connection before reading any. And a receiver answers
unasked while a large frame arrives, because the ping is stuck behind that frame.

## What all connections hold together

Each connection bounded its own queue, and nothing bounded the sum. By the constants, one peer could be owed 8 MiB of one-way
messages and 2 MiB of replies on each of four lanes, so four peers could pass a budget of 128 MiB. Real senders do less, but enough:

- a task's last batches go one way, and stay queued for three seconds if their shard is frozen;
- after an outage every replica asks a voter for up to 256 KiB at once, which is 250 MiB for a thousand;
- every shard may send its rows to one node at the same moment, and each frame was gathered in memory as it arrived.

Reading also found a hang. A connection with replies queued was never taken for dead while one of its handlers could still be
cancelled, since its pings might only be waiting to be read. So a peer that froze kept its replies and its tasks until it thawed.

| option | why not alone |
| --- | --- |
| Everybody waits for room in one shared bound. | Frozen peers take all of it, and then nothing reaches the others. And a reply that waits is still in memory. |
| Break the fullest connection whenever the sum is too high. | A query that sends one large message to twelve healthy shards would fail. |
| Reserve from the query pool. | The log's messages would depend on queries' memory. |

I built none of these, but a mix (`network/backlog.rs`). What can wait does: a call before it is encoded, and a large frame in the
kernel. A connection that holds room and has not moved for 0.75 s is broken if room is short, and after 8 s anyway. Replies and one-way
messages get twice the room, and beyond that are lost, as any message may be. Nothing that holds room waits for a handler, so
there is no cycle to deadlock in.

The most that a simulated node of 128 MiB held, in MiB, from `cargo test --workspace --test backlog` at d7d15b3 with the peaks printed.
"Without" is the same code with its limits set out of reach.

| | without | with |
| --- | --- | --- |
| 256 KiB for each of 1,000 frozen peers | 250 leaving | 16 |
| 40 peers ask for 3 MiB each, and freeze | 120 leaving | 16 |
| 40 peers send 3 MiB each, and ten freeze meanwhile | 90 arriving | 6 |
| 12 nodes each send 3 MiB to all | 33 leaving, 30 arriving | 9 and 6 |

A healthy cluster does not come near. On 30 local nodes of 128 MiB with 5M triples, a temporary counter saw at most 0.5 MiB under
the main job at 20 queries a second, and 3.5 MiB under two sorts of the whole graph. No connection was broken. A call of the example above took
16.0, 21.4 and 23.5 µs of CPU before, and 22.7, 20.5 and 20.9 after, in turn, on a machine with a load above 100: any cost is lost in that noise.
We have not run the bound on a slow real network, where it would matter most.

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

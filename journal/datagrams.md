# Two packets for a call

**Problem.** On [399 machines](runs/where-the-time-goes.md) sending took two thirds of the busy CPU, and a machine was full at about 4,500 packets/s. A query of the varied mix cost about 280 packets, though it needs 54 messages.

## Where the packets went

We captured f51140d6 on 399 local nodes without TLS, with 8 million triples and bands, and named each packet by its first frame. The machine was badly short of cores, so the median query took 275 ms. There were no writes.

| for a query, at 150/s | calls | packets | of those, bare acknowledgements |
| --- | --- | --- | --- |
| tasks, text, constants and counts | 29 | 90 | 32 |
| the snapshot | 4.4 | 13 | 4.6 |
| **pings for late calls** | **62** | **196** | 71 |
| the further hop of what was carried, mostly pings | 23 | 74 | 28 |
| keeping connections open, and watching them | 6.6 | 22 | 8.4 |
| the rest, mostly what idle nodes send | | 31 | 15 |
| **all** | | **426** | **159** |

So there were two causes. Every call takes three packets, or four if its reply takes over 40 ms. And nodes that are late get more pings than calls, which makes them later.
A one-way message takes two packets, so doing without a reply saves little. Cancellations and clean-up took under 3 packets, and only one frame in forty shared a packet.

## The acknowledgements

At 10,000 queries/s a node calls each peer about five times a second.

| way | why not |
| --- | --- |
| Delay the acknowledgement, with `TCP_QUICKACK` off. | Linux waits 40 ms at most. By arithmetic the next call comes in time for one in five. |
| One connection for both directions of a pair. | That makes it one in three. |
| Send all through a few carriers, whose connections are busy. | Two hops take four packets, unless calls share them. The second hop would have about 60 calls a second. |
| QUIC. | It acknowledges every reply too. |
| **A datagram each for request and reply, beside the stream.** | Built. |

[An earlier entry](fewer-round-trips.md) judged that not worth a second transport. But it needs none: [the stream](../crates/runtime/src/network/shortcut.rs) still does the handshake, carries the key, makes good every loss, and decides whether the peer lives.

Our first design was a reliable stream of bytes under the frames, in which each datagram repeats all that is unacknowledged. It keeps the order of messages, but needs a header on every write to TCP.
Carriers had already taken the order away from queries' calls. So four slots, each with one call, do with one new kind of frame.

`scripts/packets --nodes 99 --triples 2M --rate 250`, with TLS, on six idle cores, one run each. No checked answer was wrong.

| for a query of the varied mix | f51140d6 | with datagrams |
| --- | --- | --- |
| packets | 86.6 | **56.2** |
| bare acknowledgements | 28.6 | 4.7 |

At first every small call took datagrams. On six nodes that made a short query 4, 4 and 6% dearer, side by side at 1,200/s without TLS: a busy connection has no bare acknowledgements to save, and datagrams are always encrypted.
So a connection with a call every 15 ms or oftener keeps to its stream.

**The price.** A second socket for each connection that is in use. A call that takes over 100 to 250 ms is sent again on the stream, and after two of those in a row the connection goes back to TCP for a second or more.

## The pings

A late call had its node pinged at every look, which is about ten times in 200 ms, although each ping was answered. In a large cluster the next one now waits until the call is three times as old, or for 1 ms for each node.
The price is that a node which freezes in the middle of a long call is noticed later, by up to 400 ms among 399 nodes.

That was not enough. On 1,000 nodes of 40 machines, in a collapse, there were still as many pings as calls. Each rule had bounded the pings to one peer, and none a node's pings together. So above 48 nodes:

- **A ping for a call that is younger than the timeout is paid from a budget,** of one for eight calls and 32 saved up. When most calls are late, no single peer has stalled. Without credit, a stall is noticed after 100 ms or more, and not after 30.
- **Slow peers share the 250 pings a second** that each had to itself. Twenty-five on one machine had drawn 6,000.
- **A ping opens no connection.** It used to borrow that of the queries and dial its own meanwhile, and carried pings made a pair count as busy. On full machines the sockets had doubled. A slow handshake also puts off the next that can wait.

These are counted in unit tests only. Their gain on a cluster was not measured by itself.

## Faults

51 real nodes with TLS, 128 MiB each and an MTU of 1,500 ran the varied mix at 40/s beside writes, on a crowded machine. They were rolled from 7c73128f zone by zone and upgraded, and then two were killed. Then 5% of the datagrams were dropped, and then all.
No request failed, and none of 4,171 checked answers was wrong. No datagram or carried call was sent before the upgrade, and no node passed 23 MiB. The times of that run mean nothing.

## Connections among 1,000 nodes

[An earlier count](cold-nodes.md#connections) of 118,000 was taken too early. With a million triples, on an idle machine, once:

| | TCP connections | pairs of UDP sockets |
| --- | --- | --- |
| just after the founding | 53,563 | 0 |
| for two minutes after the load | 447,111 | 0 |
| after three minutes | **84,156** | 0 |
| after 1,200 queries of the main mix, through all nodes | **84,156** | 33,319 |

The peak after the load was not traced. The guess is that each replica fetched text for its star files from every shard.

## Six nodes

Short queries of the mix seed 7101, on 10 million triples and 16 idle cores, in turn. The later build has other changes too, and its host was busy during the third run.

| CPU of a query, µs | 7c73128f | with datagrams |
| --- | --- | --- |
| at 4,000/s | 823, 801, 792 | 893, 812, 1,084 |
| at 500/s | 1,385, 1,240, 1,236 | 1,438, 1,145, 1,587 |
| context switches, at 4,000/s | 6.3 | 6.2 |

We had guessed that the accounts of waits, or the timers of hedged calls, had made six nodes 9% dearer. In two pairs of profiles the kernel took 379 and 406 µs, against 412 and 401 before.
Of about 1,050 µs under the profiler, the worker has gained 8, the dispatcher 5, the network 4, the accounts 3 and the failure detector 2, and the caches have lost 11. **So there is no one thing to undo, and a short query is no cheaper.**
A hedge's timer does cost a system call, since it is due before any other and tokio then writes to its `eventfd`.

The largest layer that could go is the snapshot, with six of a short query's 8.5 messages. Three of six voters meet every majority, but not every majority of the five or seven that one change makes of them. That was not built.

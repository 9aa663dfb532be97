# Y3 (J45): with TLS, cold connections stop the cluster

Status: fixed as far as one machine shows. **40 machines were not tried again.**

Found by: [the run of a thousand nodes](../runs/thousand-nodes-again.md). A tester then made a small form of it.

**How it showed.** Eighty nodes with TLS share one core, and answer six wide queries a second. After one reset of all connections, no request succeeded again. Without the reset, all did.
In 50 s, 38,000 dials left 16,600 connections, where 9,900 had served. TLS had 63% of the core.

## Causes and fixes

| cause | fix |
| --- | --- |
| A dial included its TLS handshake. So a slow one was begun again each second, and all were thrown away after 4.5 s. | [Only the TCP dials overlap](../../crates/runtime/src/network/opening.rs). A late handshake fails its callers as soon as before, but goes on for the next, for up to 30 s. Meanwhile TCP's keep-alive tells a cut from a slow peer. |
| A late call made its peer be pinged, on a second connection. So slow handshakes doubled their own number. | Pings and reports of stalls [borrow the queries' connection](../../crates/runtime/src/network/borrowing.rs). Their own are opened one at a time. |
| The certificates were on P-256, but the key exchange was still on P-384, which took over half of the core. | Nodes do not offer that curve to each other. |
| Handshakes ran before heartbeats on a voter's control threads. Found by reading. | [They take turns](../../crates/runtime/src/network/turns.rs), and so does accepting. |
| A small node ended the oldest of over 128 unfinished handshakes, and that peer dialled again. Found by reading. | The limit grows with the cluster. |
| Without a leader, each node keeps asking random peers, on new connections. A thousand nodes so opened 1,000 a second. | Above 48 nodes, they rest in proportion to the time that connections take to open. |

## Runs

Each is one run. The disk was shared with compilers.

| build | folders on | of the 105 requests from 40 s on, succeeded |
| --- | --- | --- |
| before; the same without the reset | disk | 0; over half |
| before | memory | 0 |
| handshakes are kept and take turns | disk | 37 |
| that, with X25519 merely offered first | disk | 32; over half |
| that and borrowing, still on P-384 | disk | 72 |
| that without P-384 | disk, twice; memory | 105 each |
| all | memory | 105. Six of the 385 since the reset failed, and 9,700 dials left 9,300 connections. |

**What failed.** To offer X25519 first does nothing, since the library's server takes P-384 whenever it is offered.

**On the disk the log still had no leader for 29 s in one of those two runs,** and for some seconds in the other. There all voters answered and were in one term, so I suppose that their votes waited for the disk. That was not proved.
The lead still moves one to three times after the reset. A second run of the last build, with compilers beside its client, also had all 105, but 53 failures before them.

`scripts/many-nodes` ran on eight cores, with the folders in memory, at 4 queries a second. An idle node of so large a cluster takes nearly 1% of a core.

| nodes | |
| --- | --- |
| 450, before the last fix above | No request failed, and the lead did not move under the traffic. The p99 was 0.3 s, and 299 checked answers were right. 142,600 dials left 132,500 connections. A node had 15 MiB, and the largest 49. |
| 700 | The cores were full. **A fifth of the queries failed,** the median took 8 to 12 s, and the lead moved 26 times. No write failed, and 251 checked answers were right. TLS had 7% of the cores. |
| 1,000, before the last fix | **The founding did not end** in three minutes, on full cores. That showed the last cause. It was not tried again. |
| 1,000 with 128 MiB | **Nor did it begin.** The coordinator closed connections for want of memory. The manual asks for 512 MiB. |

Most connections had been opened ahead of need by the time that the traffic began, so these runs show the founding and a lasting load more than a sudden one.

**Cost.** The key exchange has the strength of the certificates, 128 bits, where it had 192. A stranger can hold an unfinished handshake for 30 s in place of 10, and in a large cluster more of them, in up to an eighth of the budget. An outgoing handshake takes a second descriptor.
Where connections are slow, a node of a large cluster that knows none of today's voters can take two minutes longer to find them.

**Tests.** `tests/known_bugs/alone/Y3-cold-connections.py`, which fails on the build before. In runtime: `a_late_handshake_fails_its_callers_but_is_not_made_again`, `the_handshakes_of_a_whole_cluster_do_not_end_each_other` and `a_heartbeat_does_not_wait_for_a_crowd_of_handshakes`.
In hexad: `a_node_offers_its_peers_no_key_exchange_on_the_slow_curve`. Those four were not run without their fixes, and the last cause has no test.

# N1: slow connections gave a false 503

**Seen** on 399 machines that were all up: "no replica can be reached". It shows on one machine if each new connection's SYNs are dropped for 1.5 s.

**Cause.** A dial had 1 s. Then its socket was dropped and the next began from nothing, so a connection that needs 2 s never opened. After 2 s of that, the failure detector called the peer lost.
The limit was short so that a healed cut would be noticed soon.

## The fix

| part | why |
| --- | --- |
| A new dial starts each second, and the earlier ones go on, for 4.5 s in all. A peer's addresses overlap in the same way. | The oldest dial wins on a slow network, and the newest after a cut. |
| A peer whose first ping still waits for its dial is lost after 3.15 s, not 2 s. | A frozen peer's kernel answers the dial, so it is still lost after 2 s. |
| Each node opens its connections to its own copy of the graph and to the voters once it is ready, 20 a second, and pings each every 90 s. | Most queries then never dial. Before, two calm minutes closed them all. |
| The 503 gives each replica's last failure. | It named only the last, which hid that all three had timed out while connecting. |
| Rows are sent only once their connection is open. | A relative, found by reading: a batch was reported as soon as it was queued, and its receiver gave up after 2 s. |

**Not chosen:** to fail calls after 1 s as before while the dials go on. Every caller with a limit of its own (a write's look-ups have 2 s) would have needed to know about dials.

**The price.** A shard whose replicas are all behind a cut, and not connected to, is reported after about 4.7 s. Dead processes refuse their dials, and are reported after 2 s as before.
I first gave a dialled peer 4 s. That failed the test in which a refused query must name a shard that was cut off 3.2 s before, so the limit came down. A query that was admitted waits for the dial itself, whatever the detector says.

**Tests.** `slow_dials.rs` among the replicas' tests, the whole simulation with 3 s for every dial, and the checker's fault `slow-dials`, which counts the connections that it held up.

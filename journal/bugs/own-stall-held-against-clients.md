# A node holds its own stall against its clients

Status: fixed

Found by: the independent check of the promises (P51).

**How it showed.** As a variant of [E9](e9-prompt-client-closed.md). A client was in the middle of its update when the node was paused for 1.5 s. It sent the rest meanwhile, and 300 other connections sent huge heads and no body.
The node woke and closed the prompt client, in five rounds of five.

**Cause.** Lag was measured by the ordinary clock, so every client whose bytes had not yet been read seemed a second behind. The connections that the node happened to read first had no lag, and outranked it.

**Fix.** Lag is measured by [a clock](../../crates/server/src/pace_clock.rs) that all but stops while the sweep for slow clients is more than a tenth of a second late. It does so by itself, since a node that wakes may
read many sockets before it sweeps. The prompt client was then served in ten rounds of ten, and the script of E9 still exits with 0.

**Cost.** A node that is starved of cores takes longer to close a stream that is not read, or a slow client that holds spool space. Sockets and buffers keep their limits.

**Test.** `a_stall_of_the_node_is_not_held_against_a_prompt_client` in `crates/server/src/connections.rs`, which fails without the fix.

**Attempts to break it.** A tester's prompt client was served through 8 pauses of 8, against 3 of 8 before the fix.

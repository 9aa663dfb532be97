# E9: A prompt client loses its connection in place of the ones that are stalling

Status: fixed

A client sent an update in two halves, 0.2 s apart. In between, 300 connections from its address sent huge heads and no body. The node closed the prompt client.

When buffers ran short, the node closed the connection with the greatest lag, however small that was and however little it held. A burst of bytes sets a lag
to zero, so whoever had been waiting before the burst went first. The same happened to a connection from a client's pool, whose idle time counted as lag.

Connections are now ranked by address, then by whole seconds of lag, then by the amount held, and only then by the exact lag. The lag starts again with the first
byte of each request. It costs nothing.

Test: `a_prompt_client_outlasts_a_burst_of_larger_requests_that_stall` in `crates/server/src/connections.rs`. The reproduction script exited with 1 before, and exits with 0 now.

**Attempts to break it.** Only the reproduction script was run again, on a later build and a busy machine. It held.

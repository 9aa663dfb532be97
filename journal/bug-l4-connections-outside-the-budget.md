# L4: Connections are outside the budget, and take a node of 128 MiB to 199 MiB

Status: fixed

4,000 peers' connections that stalled within a small frame took a node of 128 MiB to 199 MiB. Unfinished TLS handshakes, which need no credentials, held 48 MiB. Nothing limited peers' connections, or counted what TLS buffers.

Each connection to or from a peer is now charged 4 KiB, or 12 KiB with TLS, and also the TLS record and the frame that it is in the middle of. When they pass an eighth of the budget, those on which nothing has moved for longest are closed
(`crates/runtime/src/network/sockets.rs`). A handshake on either port is ended after 12 KiB. A client's unfinished record counts against the limit on connections' buffers. TLS keeps 16 KiB of unsent bytes in place of 64.

Like the transport's queues, that eighth comes out of what no pool gets, and the pools are no smaller. In the reproduction, the node now peaks at 36 MiB. A node that is busy and has every kind of connection at its limit at once was not measured.

Costs: a node whose budget is too small for its peers closes and dials connections again and again, and says so in its log; a request that was on such a connection fails and is tried again. It is not refused at the start. No format changed.

Tests: `idle_and_stalled_connections_make_way_for_one_that_is_in_use` (runtime) and `an_overlong_tls_handshake_is_ended_and_not_kept` (access). The reproduction script exited with 1 before, and exits with 0 now.

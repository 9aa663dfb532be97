# E9: A prompt client loses its connection in place of the ones that are stalling

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

A client sent an update in two halves, 0.2 s apart. In between, 300 connections from its address sent huge heads and no body. The node closed the prompt client.

When buffers ran short, the node closed the connection with the greatest lag, however small that was and however little it held. A burst of bytes sets a lag
to zero, so whoever had been waiting before the burst went first. The same happened to a connection from a client's pool, whose idle time counted as lag.

Connections are now ranked by address, then by whole seconds of lag, then by the amount held, and only then by the exact lag. The lag starts again with the first
byte of each request. It costs nothing.

Test: `a_prompt_client_outlasts_a_burst_of_larger_requests_that_stall` in `crates/server/src/connections.rs`. The reproduction script exited with 1 before, and exits with 0 now.

**Attempts to break it.** Only the reproduction script was run again, on a later build and a busy machine. It held. Other crowds did close the prompt client, in five rounds of five: 450 heads that were each smaller than its half of a body,
and 600 connections that said nothing. Large heads that waited for their tokens to be checked did so in two of five, since they count as work and left no other choice.

So among connections with the same whole seconds of lag, one that has begun its body now goes last. That holds only while such connections have at most half of what is short, or
a crowd of them would keep new clients out. And while the connections that can be closed hold at most half of the buffers, none is closed for them until it lags by a second, so buffers can pass their limit by that half.
The prompt client was then served in every round.
The tests are `a_client_in_the_middle_of_its_body_outlasts_a_burst_of_silent_ones_and_of_smaller_heads` and `a_prompt_client_is_not_closed_for_heads_that_are_still_being_checked`, which fail without the change,
and `a_crowd_that_has_begun_its_bodies_does_not_keep_a_new_client_out`, which fails without its limit.

A crowd of 450 that began smaller bodies of its own still closed the prompt client, in five rounds of five: once the senders held over half, none was spared. Now those that began first are spared, up to that half,
and the client was served in every round (`a_client_in_the_middle_of_its_body_outlasts_a_later_burst_of_smaller_bodies`). This fails by the old rule, which closes the largest holder.

One choice is left, and is no bug. If the buffers fill within one second with bodies that have all kept pace, nobody is slow yet, and somebody must go. It is the largest of the later half, and that may be a client who would have gone on:
up to that moment it has sent just what a staller sends. It gets no wrong answer, and can ask again.

Sparing the first half had a cost of its own, for sockets. Of 512, a client that came after a crowd of senders then outlasted only 256 more, where it had outlasted 512. With 600 before it and 300 between its two halves, it was closed in five
rounds of five, and in none before that change. So once senders hold over half of the sockets, only the first eighth is spared, and a later client outlasts seven eighths
(`a_sender_keeps_its_socket_before_a_crowd_of_senders_and_in_the_middle_of_one`, which fails if a half is spared).

That rule was then checked by reading. Wherever a sender stands in a crowd, it outlasts seven eighths of the sockets, less those that are being worked on. No fault was found.

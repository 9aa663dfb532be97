# A pipeline that keeps its socket full gets 504s for keyed writes

Status: beyond any fix

Found by: a developer, by reading

**How it shows.** A client pipelines writes with an `Idempotency-Key` on one connection, and for over half a minute always has more than 32 KiB of them waiting in the node's socket. Once the log has let keys expire, the rest get a 504 and are not applied,
until the client lets its pipeline drain or opens another connection.

**Cause.** [A request must not outlive its key](c8-paused-node-outlives-the-key.md), so the node needs a time before which it was not sent. A socket that is never nearly empty gives none after the first.

**Why there is no fix.** A full socket holds its sender back, and TCP does not say how much waits there, or since when. A client that adds a write for each answer sends the same bytes at the same times as one that wrote them all before the node was paused for
twelve minutes, and has since repeated them elsewhere. The second must be refused. Dating by the socket's count alone was tried, and gave such requests new dates (`requests_that_may_have_waited_in_the_buffer_of_their_sender_keep_their_date`).
Reading ahead would only move the limit, at the cost of memory for each connection. Closing the connection would leave the same writes without any answer.

**Test.** `a_pipeline_that_keeps_its_socket_full_does_not_keep_the_date_of_its_first_request` in `hexad-server`, which is expected to fail.

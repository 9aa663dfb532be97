# A revoked token read later writes in a streamed patch

Status: fixed

Found by: the independent test of clients. It came with the streaming of `/changes`, and was never released.

**How it showed.** A request waited in a node that was cut off. Its token was revoked, and triples were written. It then got most of them.

**Cause.** The rights were checked before the snapshot was taken, and next when the chunks had gone out.

**Fix.** `/changes` takes its snapshot through `permitted_snapshot`, which checks the token at that snapshot.

**Cost.** None.

**Test.** access: `a_streamed_patch_has_nothing_that_was_written_after_its_token_was_revoked`.

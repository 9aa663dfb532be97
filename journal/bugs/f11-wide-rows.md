# F11: a valid query with wide rows gets a 500 on large nodes

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** 400,000 rows of 263 columns between nodes of 32 GiB gave "cannot decode a peer's message".

**Cause.** A batch grows with its node's memory, and was sent whole to a decoder that takes 2^24 cells.

**Fix.** A batch is cut into pieces of 4 MiB before it is sent or spilled. A `VALUES` of more cells than the decoder takes gets a
422.

**Cost.** The pieces are sent one after another, to keep their order. Not timed.

**Test.** memory: `wide_rows_are_cut_into_batches_that_the_receiver_can_decode`, which fails on 3cbfda1. `F11-wide-rows.py` exited
with 1 before, and with 0 now.

**Attempts to break it.** Only the reproduction script was run again, on a later build and a busy machine. It held.

# D10: A bzip2 body kept a node working long after its timeout

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

A body of a million empty bzip2 streams used a core, and held its memory, for nearly a minute. The deadline was checked only as text came out, and none did.

The reader of the compressed bytes now checks every 4 KiB whether the request has ended. That serves all four compressions, and `LOAD` too. It costs nothing more.

Test: `a_body_that_decompresses_to_nothing_is_given_up_with_its_request` in `published_data`.

The reproduction script exits with 1 on 3cbfda1, and now with 0.

**Attempts to break it.** 6 MB of empty gzip and of empty xz streams were read in 0.1 s. With bzip2 the request timed out, and the node was idle a second later.

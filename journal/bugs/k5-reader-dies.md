# K5: a dump whose reader died exited with 0

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** A dump to a pipe or a socket exited with 0 after 2,137 of 200,000 quads.

**Cause.** A broken pipe was taken to mean that the reader had seen enough. `hexad query`, `hexad generate` and the other commands did the same.

**Fix.** All of them exit with 1. Commands that write to the store still report what happened to the store, whatever becomes of their messages.

**Cost.** `hexad dump | head` fails under `set -o pipefail`.

**Test.** `a_command_whose_reader_goes_away_fails` in tests/tests/cut_short.rs. The reproduction script exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** A dump and a query to `/dev/full`, and a streamed query whose reader went away, exited with 1.

A developer who attacked the fix again found one more way. With standard output closed, or open only for reading, as after Python's `stdout=open("all.nq")`, a dump wrote nothing and exited with 0, since Rust's library hides both. `dump`, `query` and `generate` now look at the descriptor before
the library does, and exit with 1 (`a_command_whose_output_is_not_open_for_writing_fails`, which fails without that). A dump to a named file needs no standard output.

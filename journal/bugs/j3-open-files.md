# J3: the tests failed with 1,024 open files, or without `kill`

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** `cargo test` failed under `ulimit -n 1024`, and on a system without a `kill` program.

**Cause.** Tests that run side by side hold more sockets than that, and one test ran `kill`.

**Fix.** The harness raises its soft limit when it reserves a port, and that test sends its signal itself.

**Cost.** None.

**Test.** `.ci/run` runs the tests under a soft limit of 1,024.

# A bit that flipped in a spool's file was committed, or served

Status: fixed

Found by: a tester of [the fix for bodies that cannot be read back](body-that-cannot-be-read-back.md), with real processes.

**How it showed.** One byte was changed in the file in which a large `PUT` waited. The request got a 201, and every replica then held a value that nobody had written. An answer that waited in such a file came whole, with the wrong value.

**Cause.** Spools had no checksum, although every other file has one.

**Fix.** A spool hashes what it writes and what it reads back, and gives out the file's last piece only if the two agree (`checked` in `crates/server/src/spool.rs`). A request then gets a 429, and an answer falls short of its `Content-Length`.
The earlier pieces of that answer have been sent by then.

**Cost.** Two passes of XXH3 over what is spooled to disk, which were not timed.

**Test.** server: `a_file_that_has_changed_is_not_read_back_whole`, which fails without the fix.

**Attempts to break it.** Another tester's changed `PUT` got a 429, and a changed answer fell short of its length. A compressed answer was not tried.

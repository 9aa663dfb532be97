# A new bug: many compressed bodies at once take a node beyond its budget

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** 600 clients each posted a kilobyte of gzip that inflates to a megabyte. An idle node of 128 MiB took 258 MiB. That needs only the right to read.

**Cause.** A body is inflated a quarter of a megabyte at a time, and each piece is written to a spool. While it waited for the disk, that piece was counted nowhere, and its connection could not be closed, since the node was working on it.
So every connection could hold one. A plain body held a smaller copy in the same way.

**Fix.** Bodies take turns to inflate a piece and to spool it, and a node has one turn for each 16 MiB of its budget (`take_turn` in `crates/server/src/body.rs`). No turn lasts while a client is awaited. A body that would have to wait
gets a 429 if the connections' buffers are at twice their limit. A plain body of under 16 KiB needs no turn.

**Cost.** While the disk is stalled, longer bodies wait behind those that are being written, even if they would have fitted in memory. They still end at their timeout. Not timed.

**Test.** hostile_clients: `compressed_bodies_that_arrive_together_are_inflated_in_turns`, which fails on 51750b2.

**Attempts to break it.** A body whose spool was being written to a stalled disk outlived its timeout, as it had before, and now kept its turn too. Reading a body now ends at the timeout whatever it waits for
(repair: `a_body_that_cannot_be_spooled_to_a_stalled_disk_ends_at_its_timeout`, which fails without that).

Later, 200 clients stalled in gzip, in plain text, in empty gzip members and in a gzip header's name, and 32 sent empty members without end. None kept a turn, and the node stayed below 70 MiB. Of 60 prompt
requests beside them, one got a 429, and one was closed in the first second of a crowd from its own address. Without a crowd, 64 bodies at once were all taken.

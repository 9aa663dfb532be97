# A limited token's streamed patch was refused, with the advice to stream it

**Found by** the tester of the fix for [J37](J37-order-of-ids.md), which caused it.

**How it showed.** With 8 MB of spool and 500,000 changes, `/changes?stream=true` got a 422.

**Cause.** The shuffle spooled all changes before it sent any.

**Fix.** Each change gets a key from a hash with a random seed, and ranges of keys are sent in order. If the spools have no room, the changes are read again for half as many keys, from the first that has not been sent. Shuffling only as many as fit would have shown the order of their ids again.

**Test.** history: `a_streamed_patch_needs_no_room_in_the_spools`.

**Cost.** Such a patch reads all changes about once for each part that fits, within its timeout.

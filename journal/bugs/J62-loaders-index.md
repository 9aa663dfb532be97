# J62: the loader's index grew beside `--memory`

**Found by** the developers, by reading: over 100 MB for a billion triples at 64 MiB.

**Cause.** It kept an extent in memory for each chunk and partition, each chunk and run, and each window of terms.

**Fix.** Those lists are in a scratch file, in blocks that double. A window's new terms are one segment, since their provisional ids say the rest. About 100 bytes for each chunk stay in memory, of 12 KB.

**Test.** `a_long_list_keeps_its_files_and_little_memory` tests the list alone. No load of a billion triples was measured.

**Cost.** A small read and write for each extent. It was not timed.

# DK1, KN13, OP1: what hexad wrote and later trusted had no checksum

**Found by** the independent tests of disks (DK1) and of the operator's tools (OP1). KN13 was known.

**How they showed.** One changed bit in a temporary file of `hexad load` or `restore` was stored on every replica, with exit status 0. A damaged answer in Parquet loaded back with other values. A dump deleted an earlier one whose values had been edited.

**Cause.** None of the three had a checksum. The dump compared only the number of lines.

**Fix.**

- Every extent of a scratch file lies in frames of 4 KiB, each with a CRC-32 that also covers its place (`load/src/scratch/frames.rs`). No byte is given out unchecked, so a decoder never sees damage. The lists of extents are framed too.
  A checksum for each whole extent was considered first. Streams would have been decoded before it could be checked, and a changed length had already made one load panic. Checksums in memory would grow with the input, beyond `--memory`.
- Parquet that comes through a pipe is copied to a plain file, whose checksum is compared after it has been read.
- The library cannot write pages' checksums. So an answer in Parquet has one checksum of all its bytes, in the name of its writer (`tables/src/seal.rs`). In a key-value note, pyarrow would copy it into a rewritten file, which would then be refused.
- A dump in a file has a line with the sum of its lines' hashes. A dump of an earlier version has none, and is kept once.
  The independent test of this fix found that a load ignored that line (LD5). It now refuses a dump that has its own number of lines and another sum, and says which line to remove after an edit.

**Cost.** A thousandth more scratch space, and one more copy of each byte. A load reads hexad's own Parquet twice.

**What is left.** Other writers' Parquet without page checksums can be damaged unnoticed, like any CSV file: nothing in the bytes tells.

**Tests.** `a_load_fails_if_its_temporary_files_change`, `bytes_come_back_as_written_or_not_at_all`, `hexads_own_parquet_loads_exactly_or_not_at_all_whichever_byte_changes` and `a_dump_keeps_one_whose_values_were_edited`.

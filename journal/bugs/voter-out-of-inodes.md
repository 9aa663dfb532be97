# A voter whose disk is out of inodes cannot start after damage to its note

Status: fixed

Found by: the independent test of the core, as it tried the fix for [a full disk](lone-copy-on-a-full-disk.md).

**How it showed.** All nodes were killed amid writes. The leader's note had lost its last records, and its disk had bytes but no inodes. No node answered until it had some.

**Cause.** A start has ways round a full disk: for the mark of an unwitnessed entry, for the note and for the last segment. Each was taken only if the disk had few free bytes.

**Fix.** Where the log is about to create a file, a disk that can take none counts as having no free bytes. At first that held for every part of the node, which [stopped writes](most-voters-out-of-inodes.md). Some file systems show no free inodes although they have no limit, so the creation of a nameless file must fail too.
A tmpfs also counts a hard link as an inode. If the mark does not fit, the start removes the unsynced file of the commit index, which any power cut may take, and tries again.

**Cost.** A quota that the file system does not report is still not seen.

**Test.** `tests/known_bugs/fixed/voter-out-of-inodes.py`, which gets no answer without the fix.

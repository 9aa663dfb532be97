# No dump or backup could be taken from full disks

- **Found by** the tester of the operator's tools.
- **Showed** as an exit with 1 and "the commit log's disk is full", while queries were answered.
- **Cause.** An export holds its snapshot by a commit.
- **Fix.** If that cannot be made, a dump or a backup in N-Quads reads the latest snapshot without it. While nothing commits, no shard splits and no snapshot is forgotten. If either happens later, the export fails.
- **Test.** tests/known_bugs/fixed/dump-from-a-full-disk.py. It now judges by the exit status and the dump, since a command that waits names the full disk too.
- **Cost.** It first waits for the log as before.
- **What remains.** A backup by files, whose jobs on the nodes are named and ended by that commit's load. Other names would not be enough: a replica must flush its latest writes before its files hold them, and a full disk has no room for that. A fix must write that run straight to the backup's place, and was not tried.

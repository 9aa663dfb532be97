# A recovery dropped a write that a surviving member had acknowledged (U7)

Status: fixed

Found by: the tester of [the fix of U7](J7-members-forget-what-they-showed.md).

**How it showed.** A member acknowledged a write. Its zone's voter had the entry, but died before it heard of the commit. Recovered from those two, the cluster lacked the write, and no `--roll-back` was asked for.
Nor was it if `--zone` set that member's folder aside. And an I/O error on `shown-commits` or `last-commit` stopped the command, whatever its flags.

**Cause.** `shown-commits` had no terms, so the plan ignored it wherever a log had an entry of that number. Folders that are set aside had a reader of their own, which did not know the file.

**Fix.** Each entry has a term whose leader had the commit. If a log's entry has that term, it is confirmed and kept. Otherwise the number asks for `--roll-back`.
Both kinds of folder are read by `NotedCommits`, for which a file that fails twice is a doubt.

**Cost.** Eight more bytes for each entry.

**Tests.** replicas: `a_recovery_keeps_a_write_that_a_member_acknowledged_and_its_voter_only_holds`, `a_member_that_is_set_aside_shows_the_write_that_it_acknowledged` and `a_note_that_cannot_be_read_is_a_doubt_and_stops_no_recovery`.

# C15: a node deleted other people's files in its folder

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** A node that was founded on a folder in use for other things removed `spool/`, `spill/` and `recovery.part/` with all that was in them.

**Cause.** A folder counted as empty unless it had `identity.json`, `shards` or `log`.

**Fix.** A folder without an identity is refused unless it holds only `lost+found` and what an interrupted write of the identity leaves. It is checked at the start,
and again just before the folder is claimed, by a founding or by joining.

**Cost.** A new node needs a folder of its own. The cluster's file cannot be kept in it before the first start.

**Test.** membership: `a_folder_with_somebody_elses_files_is_refused_at_the_start_and_at_the_founding`, which fails on 3cbfda1. The reproduction script showed the bug on 3cbfda1, and now holds.

**Attempts to break it.** `hexad recover` and `hexad cluster up` left a stranger's `node-1/recovery.part` alone. But the launcher wrote over files in its own `--dir` that
had its names, such as `unfounded` and `run/1.toml`. It now refuses a folder that no launcher has used and that has such a file (interface:
`the_launcher_does_not_write_to_somebody_elses_files`, which fails without that).

Ten more folders went to `hexad node`, `cluster up` and `recover`, among them some with a stranger's `identity.json`, a hidden file or a name that is not UTF-8. Nothing was changed, but for a lone `identity.json.tmp`, which is what an interrupted first start leaves.

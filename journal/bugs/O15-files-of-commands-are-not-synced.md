# Commands did not sync their files (O15, O16, O17)

Status: fixed

Found by: the tester of power cuts.

**How it showed.** After a cut, all certificates and keys were empty (O15). The folders that `recover --zone` had set aside were back (O16). On XFS, `cluster.toml` was empty (O17). No cluster started.

**Cause.** A node's files go through `Disk`, which syncs. Each command wrote its own in its own way: with no sync, or with one after the rename.

**Fix.** They share `durable`: sync the contents, rename, and sync the folder. So does `--undo`.

**Test.** recover: `commands_sync_each_file_before_its_rename_and_its_folder_after`, which reads their system calls.

# An error about a node's own folder named no path

Status: fixed

Found by: a developer attacking an earlier fix

**How it showed.** On a failing disk, a node stopped with "cannot sync : Input/output error".

**Cause.** Errors give paths within the node's folder, and that of the folder itself is empty.

**Fix.** An error in syncing, listing or measuring the folder itself gives its whole path (`crates/runtime/src/disk.rs`). It costs nothing.

**Test.** runtime: `an_error_about_the_folder_itself_names_it`, which fails without the fix.

# `recover --zone` and `--undo` dropped tags and prefixes unasked

Status: fixed

Found by: a tester of recovery.

**How it showed.** A tag was made and a prefix changed while zone c was down. `hexad recover --zone c` asked for no flag, and both were gone. `--undo` did the same.

**Cause.** Each of the two had its own list of what counts besides writes: tokens and the access policy. Later fields of the layout were added to neither.

**Fix.** Both use `dropped_orders`, which takes the layout apart without `..`. It is named beside any later writes, and no longer hidden by them. Undoing compares the newest layouts of all folders on the machine,
also of nodes that joined after the recovery.

An upgrade, and the cluster's members and copies, need no flag: they hold no data, and a recovery is there to change the latter.

**Test.** recover: `tags_and_prefixes_that_a_recovery_or_its_undoing_drops_are_named_and_need_the_flag`.

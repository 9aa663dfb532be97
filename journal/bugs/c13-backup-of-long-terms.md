# C13: a backup of acknowledged writes cannot be restored

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Literals of 9 MiB were acknowledged and backed up, and a cluster with the same settings refused the restore.

**Cause.** A write limited a term by the memory of the node that took it, and a load by that of the node that stored it.

**Fix.** One constant, 2.5 MiB, which a node of 128 MiB can hold. The leader checks every new term of a write, so that covers
updates, computed terms, `/store` and `LOAD`. The loader checks its input, and a node checks the lists of a confined load. A
restore alone is limited by the nodes' memory as before, so that a backup of 3cbfda1 with longer terms still restores where it
did.

**Cost.** Longer terms are refused, however large the nodes are.

**A test that changed.** backup: `long_lines_in_many_files_are_loaded_backed_up_and_restored_in_bounded_memory` had terms of 4 MiB. Its
input has lines as long as before, with a longer escape, and its limit is the same. The backup's lines are now 14 MiB instead of 24.

**Test.** memory: `the_longest_term_that_a_large_node_takes_is_restored_into_the_smallest`, which fails on 3cbfda1. In load:
`long_terms_are_merged_read_and_dumped_within_the_budget_and_longer_ones_are_refused`, only the expected words of the refusal have
changed. `C13-backup-that-cannot-be-restored.py` exited with 1 before, and with 0 now.

**Attempts to break it.** A backup that 3cbfda1 made of literals of 3 and 9 MiB was restored on nodes of 1 GiB, backed up again
and restored again, with the same checksums. The long terms could still be copied to another graph, and deleted by pattern and by
their text.

Terms of exactly 2.5 MiB, and of one byte more, were written to a node of 4 GiB: as control characters, language tags, datatypes, numbers and graph names, computed, in an earlier operation of the same update, and through
`/store`. The longer ones were refused. The others, with odd results of `IRI`, `STRLANG` and `STRDT`, were restored into three nodes of 128 MiB, and dumped alike. A load lengthens each blank node's label, so
`hexad load` refused the *dump*, which had a label of 2.5 MiB; a restore keeps labels as they are.

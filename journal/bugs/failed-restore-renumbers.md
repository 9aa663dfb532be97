# A restore that failed had renumbered every commit

Status: fixed

Found by: a tester of the operator's tools.

**How it showed.** A restore was interrupted in its last step, and exited with 1. Cited numbers got a 410, and the `DROP ALL` before it could not be reverted. After one that succeeded, `hexad log` still listed the earlier commits.

**Cause.** The new numbers were a commit of their own, before the runs were staged. Nothing marked where the new list began.

**Fix.** From format 16 on, the restore's own commit brings the numbers, and notes itself as the start of the list. Formats 14 and 15 keep the old record.

**Cost.** The cluster's earlier snapshots can be found only by their tags.

**Test.** history: `no_number_changes_before_a_restore_commits`, and `a_restore_begins_a_new_list_and_every_node_gives_its_numbers_at_once`.

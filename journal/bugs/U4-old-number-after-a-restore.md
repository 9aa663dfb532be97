# A write after a restore got an old number

Status: fixed

Found by: a tester of recovery.

**How it showed.** A node without a vote or a replica answered with a number from before the restore, which got a 410.

**Cause.** It waited for the leader's layout only in formats before 15.

**Fix.** It always waits: a write in `Log::number_of_appended`, and a query for the layout of its snapshot.

**Cost.** An answer may wait one round trip after a change of the layout.

**Test.** history: `a_restore_begins_a_new_list_and_every_node_gives_its_numbers_at_once`.

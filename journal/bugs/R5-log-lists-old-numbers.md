# `/log` listed old numbers after a restore

Status: fixed

Found by: a tester of history.

**How it showed.** A node that had been cut off during a restore listed the commits under their earlier numbers.

**Cause.** The handler took the timeline before it had a snapshot.

**Fix.** `list_commits` takes and gives numbers, by the layout of its own snapshot.

**Cost.** None.

**Test.** history: `a_restore_begins_a_new_list_and_every_node_gives_its_numbers_at_once`. It has no cut link, so it shows only the list.

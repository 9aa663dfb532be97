# J60: a founder that restarted before it joined counted as having lost its disk

Status: fixed, unless it stops within the writing of its identity

Found by: a developer, by reading.

**How it showed.** In a simulation, such a founder went down again before its first entry, and another lost its disk. The log then waited for `hexad recover`.

**Cause.** Only the process remembered the announcement that shows a folder to be the original.

**Fix.** It is kept in the file `announced` until the identity is written. The file goes first, so that it never vouches for a folder that has been used.

**Cost.** Three syncs on each node at the founding.

**What is left of J60.** A member that is introduced as the power fails [can still need `--replaces-lost-disk`](unmounted-members-beside-old-voters.md), and format 13 has no message to ask for [the kept log](last-replica-refused-the-kept-log.md). Neither was tried.

**Test.** replicas: `a_founder_that_restarted_before_it_joined_is_not_taken_for_one_that_has_lost_its_disk`.

# A recovered voter that could not write its note was not told again

Status: partly fixed

Found by: a tester of [the first fix](J21-voter-answers-before-its-note.md), which had deleted a script that still failed.

**How it showed.** Neither the voter nor its neighbour could write `contested.json`. The neighbour deleted `untold.json`, and after a restart the voter answered without the later write.

**Cause.** A voter that stops tells all members, whether or not its note is written. The neighbour took every such caller for informed.

**Fix.** A node that has a reminder drops it only on the voter's reply, or with its own note.
With that alone the script still failed. A voter whose log is not open replies without judging, so a reply counts only if it shows the voter's last write.

**Cost.** If the voter heard elsewhere and stopped before it replied, it is told again. An operator who keeps the recovery then deletes `contested.json` a second time.

**Test.** tests/known_bugs/J21-voter-killed-as-it-is-told.py, which is the deleted script, unchanged.

**What is left.** That script failed once in CI, so the bug is open again, and the script is among those whose outcome depends on timing.
By reading, the voter has noted nothing, so it serves until its neighbour reaches it. That is not all: a form of the script that allowed this gap, and waited 30 s for the voter to note the writes and stop, failed in 1 of 16 runs, with the reminder kept until the last start. No fix was tried.

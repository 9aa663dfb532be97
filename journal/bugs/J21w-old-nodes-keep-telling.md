# J21w: a recovered voter forgot that it had been told

Status: fixed

Found by: the independent test of recovery.

**How it showed.** Old nodes with later writes told a recovered voter, whose disk was slow. It was killed before `contested.json` was synced. All were started again, and the voter answered without those writes.

**Cause.** An old node told once, and then stopped for good: its `superseded.json` ended every later start before it spoke to anybody. A recovered node without a vote also answered before it had saved its reminder.

**Fix.** A recovered node answers only once it has one of the two files. An old node that has had no such answer writes `untold.json` beside its note, and keeps calling until it has one. That file has it go on after a restart.
Meanwhile it takes no part in its log (`Log::stand_down`), so the old nodes cannot begin to serve. The recovered voter stands down in the same way as soon as it is told, which ends the half second in which it still answered (KN23), and the much longer time on a slow disk.

No format changes. Earlier builds ignore `untold.json` in a folder that is superseded, and an undoing removes it.

**What was rejected.** To write `superseded.json` only after the answer would let the old nodes serve after a restart. To tell for a limited time would only move the gap.

**Cost.** An old node whose calls nobody answers stays up, serves nothing, and says why. It must be stopped by hand. A recovered node that is told exits about 0.7 s later than before, so that every caller gets its answer.

**Test.** replicas: `old_nodes_keep_telling_until_the_recovered_voter_has_noted_their_writes`, with an old node that is starting or running, and is restarted or not.

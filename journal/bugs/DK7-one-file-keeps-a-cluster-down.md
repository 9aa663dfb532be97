# DK7, DK3, KN66: one file of one node kept a restarted cluster down

Status: fixed

Found by: the independent test of disks. KN66 was known.

**How it showed.** After a stop of all nodes, no node served if one voter could not read its segment, Raft snapshot or ballot (DK7), or had a torn segment on a full disk (KN66). A node never started if it could not read its identity, its copy, `log/layout` or `log/incarnations` (DK3).

**Cause.** After a cold start the survey needs every voter's answer, and a voter answered only once it had opened its log. It gave an unreadable file up only if the others had a leader. The small files passed any I/O error on.

| option for the log | verdict |
| --- | --- |
| Take a lasting error for damage if the note can be read | If every voter loses sight of its Raft snapshot for half a minute, as on shared storage, all would give it up, and only a recovery would help. It also does nothing for a full disk. |
| **Answer the survey from a scan that only reads** | Built. After two seconds the voter says what one would whose entries are all damaged: it offers none, and names the last that it had. It does so only while it has read its note, and another voter has all that this names. |

**The first version lost a write** (DS1, found by the test of this fix). It answered even without its note, and left the rest to the rules for damage. Those let two sound logs outvote a lost entry, and one of the two was an old copy.
For a damaged log that is all that can be done, but this one was only unreadable for some seconds. So a voter that alone has an entry now keeps the others waiting: for half a minute if a file is unreadable, and on a full disk until there is room.

The file is set aside after half a minute, as before, if the others have a leader. That now also happens without one, if the note can be read, and half of the voters have sound logs or one has all that this had. Two voters need that.
An unreadable segment now counts as overwritten and of any length, since it gave no bound on what a torn note may have lost. A start that keeps failing no longer gives a damaged file another name at each try.

**The small files** are read by `Env::read_repairable`, which takes an error for damage after two seconds. They are then written again, and the unreadable one is not kept: the identity has its copy, and the other two hold only what peers know.
The scrubs of the identity and the layout now mend an unreadable file too.

**Left as it is.** A node still does not start if it cannot read `recovery.json`, `withdrawn.json` or one of the notes of a meeting of two epochs. No peer has those, and it does not start if both copies within one are damaged either.

**Cost.** Such a start takes 2 to 6 s longer than one with a changed byte.

**Tests.** replicas: `a_restarted_cluster_serves_and_heals_whichever_file_of_one_node_cannot_be_read` takes every kind of file, with two voters and with three. `the_log_does_not_go_on_without_entries_that_only_an_unreadable_file_has`, and `the_log_does_not_go_on_beside_a_voter_that_cannot_read_its_note`. `tests/known_bugs/fixed/torn-segment-on-a-full-disk.py`.

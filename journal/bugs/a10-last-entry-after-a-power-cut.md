# A10: the last acknowledged write vanished without an error if it was damaged after a power cut

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** The power failed just after a write was acknowledged, and one bit of it then changed on both voters that had it. The cluster answered 200 without it.

**Cause.** The note that tells a damaged last frame from a torn one was never synced, and a failure to write it was no error.

**Fix.** The note is synced before the entries are acknowledged, and a failure fails the job. There were three more ways to lose it:

- It was emptied to be begun again, also by each new process. It is now replaced atomically, and keeps the position of entries that were lost.
- It was removed before a deposed leader's entries were cut off. It is now lowered to the last entry that stays.
- A restarted voter acknowledged entries that it found in its log and that its predecessor had never noted. It now notes them as it starts.

**Cost.** A second sync for each batch on each voter, after the first. The note's format changes.

**Test.** log: `a_power_cut_does_not_hide_damage_to_the_last_acknowledged_entry`, with a flipped bit and with a cut-off frame, for one voter and for three.

**Script.** It exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** One succeeded. With a changed bit in the note's last record as well as in the last frame, on both holders, the cluster answered 200 without the write. Each record is now written twice, which doubles
the note's size (log: `damage_to_the_end_of_the_note_does_not_hide_damage_to_the_last_acknowledged_entry`). With real processes, that case now gets errors. Segments that were cut short or deleted on every voter were always reported.
Damage to the frame and to the last few records together [succeeded too](note-and-log-end-in-damage.md).
If the frame is damaged and its records are gone without a trace on every holder, and no node has seen the commit, the disks are the same as after a torn write, and nothing can tell.

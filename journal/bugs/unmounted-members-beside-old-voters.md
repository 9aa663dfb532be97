# Old voters go on beside members whose disks are unmounted

Status: open

Found by: looking for relatives of [M8](m8-unmounted-disk.md) and [M10](m10-members-forget-commits.md).

**How it shows.** At a cold start, every voter that had a write has an old disk. Every member that saw the write has an old disk too, or one that fails to mount. The cluster answers without the write, although a sound disk shows it and nobody has passed `--replaces-lost-disk`.

**Cause.** A survey waits for every member that could have a vote, and takes an empty one's answer like any other.

**Why it stays.** Let one member be empty and all other disks old. Each file and message is then as at a cold start of that earlier moment, with one member's disk replaced. That start must go on without the flag, which is asked only for voters.

| option | why not |
| --- | --- |
| Ask for the flag for every empty member at a cold start. | It closes the case, but an ordinary replacement of one member's disk would then hold up the cluster. |
| Ask only if most members without a vote are empty, in more than one zone. | It would cover many disks that fail to mount at once, and leave the case above. It is worth building, and was not tried. A member that has yet to join counts as new too (`is_folder_new`), so it must first tell those apart, or a power cut during growth would block the next start. |

**Test.** replicas: `old_voters_wait_for_the_unmounted_disks_of_the_members_that_know_better`, which is expected to fail.

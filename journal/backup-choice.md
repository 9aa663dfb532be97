# Which backup a restore takes

## The problem

A place for backups by files used to belong to one cluster, and refused the others. Copies of a cluster share its id, so the rule had to guess which was the original. It grew notes of forks, skipped and shared numbers, and a withdrawal of manifests. [Each fix](bugs/J16-copies-and-overlapping-backups.md) had another hole, and [a copy that backed up first](bugs/J16-current-copy-backs-up-first.md) locked the original out, whose writes then had no backup at all.

## The decision

Nobody owns a place. Every backup is added, and the restore decides from the manifests alone, so the order in which commands ran or died no longer matters.

1. A manifest has the numbers of its history's commits. One that has another's commit goes on from it. Those from which none goes on are the heads.
2. A restore's note lists the manifests that it saw. A backup whose history has that restore goes on from all of them.
3. A plain restore takes a head that has the last write of every other head with data. Otherwise it lists the heads and asks.

In the usual case that reads one manifest, however many there are.

| not chosen | why |
| --- | --- |
| The note supersedes by itself. | A drill with `--at` would settle a fork, or hide every backup, without making one. |
| The note names the last number, as it did. | A manifest that appears late, or after another was deleted, may have that number too. Such notes are still read. |
| A note without a commit, for a restore whose outcome is unknown. | Only the id would be left to go by, and copies share that. Restores then ask. |
| Take an empty cluster's backup too. | It saves no data, and a nightly job on a cluster that was lost or emptied would go on reporting success. This is the one refusal that stays. |
| Honour old notes of forks. | They say that a backup was refused, and no backup there has its writes. The next one is taken, and then restores ask. |

## Costs

- A stray backup used to fail with exit 1. It now succeeds with a warning, and plain restores ask until its manifest is moved out, or a restored cluster backs up there.
- A cluster that was rolled back and has written nothing since is outranked by its earlier backup. Its backups warn of that.
- A current copy that writes and backs up first is restored until the original backs up a write of its own. It cannot be told from a move.
- Two copies in format 15 count alike, so the one with more commits passes for a later state of the other, as before.

## Idempotency keys

At first a restore carried none, and the manual said so. [Both kinds of backup now have them](bugs/KN25-keys-in-backups.md).

## Tests

`tests/tests/backup/choice.rs`, the unit tests of `choice.rs`, and the scripts `tests/known_bugs/fixed/J16-*`.

# J16: a slow backup outranked a later one by an older command

- **Found by** the independent test of [the earlier fix](J16-overlapping-backups-fill-the-gap.md), which had caused it.
- **Showed** as a restore that exited with 0, and lacked a write that 0.2.0's command had backed up meanwhile.
- **Cause.** The slow backup took the next number at its end. Only manifests that name one cluster are then ranked by their commits.
- **Fix.** A backup that a later snapshot of its own history has overtaken shares that one's number. Equal numbers always rank by commit.
- **Not chosen.** Keeping the first number unless a later manifest names this cluster: that fails if both commands overtake it.
- **Test.** `J16-slow-backup-beside-an-older-command.py`.
- **Cost.** None.

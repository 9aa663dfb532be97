# J16: an idle copy's failed backup became the latest

- **Found by** the independent test of backups.
- **Showed** as a plain restore with exit 0 that lacked a write which the original had backed up. A copy had backed up at the same time, and its cluster was stopped just as its manifest appeared.
- **Cause.** Only [the note of a fork](J16-current-copy-backs-up-first.md) marked such a race. It is written after the manifest, and needs the command and its cluster.
- **Fix.** The restore decides from the manifests. It asks for `--at` if the latest lacks the last write of a backup with the same id whose number is at most one lower. A first version asked for no lower, and its independent test showed that a copy which skips a number got through.
- **Test.** `fixed/J16-copy-ends-before-its-note.py`.
- **Cost.** If both copies had writes of their own, a restore can ask for `--at` until the second backup after the race. Manifests of format 15 have no numbering, so there it stays as it was.

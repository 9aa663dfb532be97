# J16: overlapping backups filled the skipped number, and a restore gave old data

- **Found by** the independent tests of [the earlier fix](J16-copy-with-higher-numbers.md).
- **Showed** as a restore of an idle copy's backup, although the original had made two since.
- **Cause.** The faster one skipped a number, to say that commits cannot be compared across it. The slower one took that number, from the list that it had read at its start.
- **Fix.** A backup is numbered from the list as it is at its end.
- **Test.** `J16-overlapping-backups-after-a-copy.py`.
- **Cost.** None: that list was read already.

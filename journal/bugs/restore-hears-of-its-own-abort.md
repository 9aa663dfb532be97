# A restore by files into an emptied cluster failed by itself

- **Found by** the independent test of the operator's tools.
- **Showed** as "the cluster aborted this load", most often over a slow link.
- **Cause.** The restore gives its first load up, and sends the data through the command. A heartbeat that came after the abort stopped the whole command.
- **Fix.** The heartbeat of a load that its command has given up stops nothing. That holds for dumps and backups too.
- **Test.** `fixed/restore-hears-of-its-own-abort.py`.
- **Cost.** None.

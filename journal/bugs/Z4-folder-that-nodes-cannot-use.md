# Z4: a backup by files left a folder that the nodes could not use

- **Found by** the tester of outside services.
- **Showed** when root backed up to a new folder. That failed, and then so did the same command as the nodes' user.
- **Cause.** The folder is private to whoever makes it, and it stayed.
- **Fix.** It is removed if no node has written to it. The error and the manual name the nodes' user, and the unit's `ReadWritePaths`.
- **Test.** The script with this id in tests/known_bugs/fixed.
- **Cost.** None. Root still needs a folder that is shared with the nodes' user.

# S6: every user could read a backup in a folder that existed

- **Found by** the independent test of access.
- **Showed** as files of mode 644 in folders of mode 755, after `mkdir` and either kind of backup.
- **Cause.** Only a folder that the command made was private.
- **Fix.** Once the place is known to hold only backups, and before any data is written, its folder is closed. A group keeps its rights only if the folder is set-group-id and writable by it. Somebody else's open folder is refused. A file system without permissions gets a warning if it refuses the change.
- **Test.** `a_dump_or_backup_is_private_although_its_place_was_open`.
- **Cost.** Nodes that run as another user need a folder of mode 2770, where 777 used to do.

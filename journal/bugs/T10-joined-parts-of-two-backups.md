# T10: joined parts mixed two snapshots

- **Found by** the independent test of backups.
- **Showed** as a deleted triple that came back by `cat part-* | hexad load`, after a killed backup's upload arrived late.
- **Cause.** Nothing in a part said which backup it was of.
- **Failed attempt.** Refusing more lines than the last mark counts. A backup of one part looks like a whole dump, and dumps may be joined.
- **Fix.** The second line of each part is a comment with its backup's random id. A document with two ids is refused. Older programs read it as any comment.
- **Test.** `joined_parts_of_two_backups_are_refused`.
- **Cost.** Two backups cannot be loaded as one stream. Parts that 0.2.0 wrote have no id, and are not checked.

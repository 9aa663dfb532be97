# The workbench said "Committed" for an update that it did not apply

- **Found by** the independent test of [W5's fix](W5-only-the-last-key.md).
- **Showed** when an `INSERT` lost its answer, and the user ran the `DELETE` and then the `INSERT` again. The triple was absent.
- **Cause.** The repeat rightly used the old key, but its answer read like that of a new commit.
- **Fix.** If a repeat's commit is earlier than that of the browser's last update, the page says that this run changed nothing, and that the next will apply it.
- **Not chosen.** A new key after any other update, which is W5.
- **Test.** `aRepeatAfterItsUndoingDoesNotSayCommitted`. `anUpdateInDoubtOutlastsAnother` expects the new words.
- **Cost.** None.

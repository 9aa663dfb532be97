# J42: `recover --undo --roll-back` brought back revoked tokens

**Found by** a reader of the journal. The command named the tokens, and left it to the operator to revoke them again in a running cluster.

**Cause.** The old log came back as it was.

**Fix.** Before it changes a folder, the command writes [the same note as a recovery](S21-recovery-revives-a-revoked-token.md) to every folder of the machine, those that it puts back included.

**Test.** `undoing_a_recovery_keeps_revocations_and_a_new_first_token`.

**Cost.** A first token that was replaced stays so, and the cluster's file must keep the new one. `--roll-back` is still asked for, since machines that never saw the recovered epoch have no note.

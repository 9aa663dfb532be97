# A lost object side could not be recovered on a disk that was 80% full

Status: fixed

Found by: the tester of [the fix that caused it](rebuilt-side-loses-the-history.md).

**How it showed.** One of 16 shards had lost its object side, and a hub had spread within `history`. `hexad recover` failed for lack of room with any flag, and left the disk full.

**Cause.** To keep the snapshots from while the hub spread, it wrote the whole object side of every shard anew, beside the files that it keeps for an undo.

**Fix.** Only the hubs' entries are written anew, as runs of their own. The pieces that had none are shared by hard links. A failed run removes its work folder.

Hubs can still be in most pieces. For that case the failure names `--give-up-history`, which builds the side without the snapshots that need the spreading, and keeps the other tags.

**Not chosen.** Deciding that by the free room. It differs between machines and between runs, which must all come to the same plan. And `--roll-back` is often given for other reasons, which should not cost the history.

**Cost.** Where even the hubs' pieces do not fit, the operator needs one more flag than with 0.2.0.

**Tests.** recover: `a_recovery_that_spreads_a_hub_shares_the_files_that_lack_it`, `a_recovery_that_gives_up_the_history_of_a_hub_keeps_the_tags`.

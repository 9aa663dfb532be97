# A recovery by a newer version did not stop the nodes of the older one

Status: fixed

Found by: a tester of backups and upgrades, with real processes.

**How it showed.** Two zones of a cluster of 1b3696b were frozen, and the third was recovered with a newer build. The two woke, and went on acknowledging writes. The recovered node answered without those, although nothing was cut off.

**Cause.** 6139ca98 changed the handshake's format and not the folders'. So the new build took the old folders, but refused the old nodes' greetings before either side had learnt the other's epoch.

**Fix.** The folders' format has risen too, to 12 (`crates/node/src/membership/identity.rs`). The two versions can no longer share a cluster.

**Cost.** Folders of 1b3696b are refused and left as they are, so that version is left by [a backup and a restore](../../docs/running/upgrading.md). The tester restored its backups exactly.

**Test.** The refusals of `identity.rs` have a case for format 11, which fails without the fix.

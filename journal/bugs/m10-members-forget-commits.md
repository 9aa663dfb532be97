# M10: members forgot the commits that they had seen

Status: fixed

Found by: the review of bca937f that drew up the list of bugs.

**How it showed.** Twelve nodes showed 33 writes and were stopped cleanly. The six voters started on older copies of their disks, and the other six on their own. The cluster answered 200 without 30 of the writes.

**Cause.** A survey asks every member what it has seen, but a member's folder showed a commit only once a store had flushed it, up to `flush_interval` later, or the layout had changed.

**Fix.** Every node keeps the end of its history in `last-commit` (`membership/last_commit.rs`): once a second while it rises, and when it is told to stop. A start adds it to the history that the rest of the folder shows, so the survey,
the wait for witnesses and the handshake all use it with no change of their own.

- *A power cut never makes it block a start.* That history has only committed entries, which a majority has synced. The log's `known_commit` would have been handier, but it has no term, and a deposed leader's log can be long enough.
- *`hexad cluster down` sends SIGINT,* not SIGTERM. Syncing only on a drain would have passed the reproduction, which rests for two seconds, and lost the last second of every ordinary stop. Both signals sync, and wait a second at most.
- *A full or stalled disk* leaves the last record in place and holds one thread. Nothing waits for it.
- *Damage.* The record is doubled, and an idle node checks it every 30 s. One that is lost, or absent as in folders of bca937f, counts as empty: refusing to start would turn a lost second witness into an outage.
- *A recovery* moves the file to `before-recovery`, and `--undo` links it back. It also counts as committed history in the plan. Otherwise the 503 would have sent the operator to a command that drops the same writes without asking.

**Options.**

| | why not |
| --- | --- |
| Flush the stores every second, or at a stop. | A run for each shard each second, and nothing after a crash if only at a stop. A member without a shard would still forget. |
| A field in `identity.json`. | Twice the syncs, on the one file without which a folder does not start. |
| A file in `log`, which a recovery and its undoing already swap. | No code in the recovery, but a voter whose `log` alone is lost or old would lose the evidence with it. |
| Only the last number and term. | A history that begins after a gap makes the node forget the terms before it, by which forks are found, and a recovery takes a term that it cannot compare for a contradiction. The last 64 terms cost about a kilobyte at most. |
| Sync before acknowledging. | Every write would wait for members that it does not need. |

**Found on the way.** The new file shifts what a simulated power cut leaves. One run then showed a voter of another history, started behind a cut, removing `log/voter/committed.tmp`, although it must change no file. A start now leaves that one.

**What is left.** A crash forgets up to a second. If every voter's disk is then replaced by a copy from within that second, those writes are lost unseen.

**Tests.** replicas: `last_commit.rs`; repair: `members_that_were_stopped_at_once_after_a_write_keep_old_voters_from_going_on_without_it`; simulation: `voters_on_old_disks_wait_beside_members_that_saw_later_commits`,
for which `plant-bugs.sh` has `forget_the_last_commit`.

**Attempts to break it.** On real processes. One member's current `last-commit` among nine old folders held up the start, and a recovery. A cluster from bca937f, killed under writes before and after its first start in format 13, came back whole, also with one zone's folders of format 12 put back.
The `recover` command that `cluster up` prints in the first case lacks `--roll-back`, which it then needs; the message now says so. [One relative was fixed later.](unmounted-members-beside-old-voters.md)

# L5: if the voters' disks filled under large writes, the loss of the leader still stopped reads

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

One case remains, which is [a bug of its own](voter-left-behind-on-a-full-disk.md).

**How it showed.** Something else filled the disks under eight writers of 800 KB each, and the leader's zone was killed. Queries got a 503 that named the full disks, until there was room. No write was lost, and no answer was wrong.

**Cause.** A voter [holds 2 to 4 MiB in advance](l5-election-on-full-disks.md), but the leader proposed any amount, and a new leader's first entry comes after all of that. Two smaller paths led to the same end.
A full segment gave its reserve up before the next had one. And a file of idempotency keys that could not be written held up every later entry, and the voter's next start.

**Fix.** The leader proposes a write only if the voters hold the room for it (`log/src/voter/room.rs`). Raft's rules are as they were: this only decides whether, and when, an entry is proposed.

- Each voter says with every answer how much room it holds. A write must fit into that, behind what the voter has yet to sync, and leave 1 MiB for elections. Its size is taken at the most that it can be.
- Otherwise it waits, and the leader asks the voters to hold more. If no majority can, it gets a 503 that names their disks, and has changed nothing. If only the leader cannot, it hands over.
- A minority without room is waited for, for 2 s at most, so that disks which fill at about the same time end with the same log. One that is silent, slow, long full or already behind is not.
- A segment is closed only once the next holds as much room. On a full disk, keys stay in memory until their file can be written; the entries hold them too.

Having a voter drop the entries that it has no room for does not help: one that took them wins the election, and needs the others to take them too.

**Cost.** A field in `log.raft-signal`, two new messages, and so a new version of the handshake. No file changes its format. A write of more than about 1 MiB, or a burst of that much, may wait for one more round trip and a `fallocate`.
When one disk fills, writes may stop once for 2 s. While it is nearly full, each write that is too large for it may wait as long. A large write needs as much free room as its entry can take, which is up to four times its size in memory, and a voter keeps that room until later entries use it, or its disk runs short.

**Tests.** log: `voters_whose_disks_fill_under_large_writes_elect_another_leader`, which was expected to fail, `disks_that_fill_one_after_another_under_large_writes_outlast_the_leaders_zone`,
`a_write_that_is_too_large_for_the_disks_is_refused_and_smaller_ones_go_on` and `idempotency_keys_that_cannot_be_filed_stop_no_election_and_are_remembered`. All four fail without the fix.
`one_disk_that_is_full_or_stalls_holds_large_writes_up_only_once` bounds the cost.

**On real processes.** The first case, on file systems of 100 MiB, three times on three nodes and three times on six: reads stopped in four runs of the six on bfb194b, and in none with the fix.
Five more runs, with writes of 200 KB to 2 MB, filled the disks in a random order, up to 0.4 s apart, and killed the leader's zone while the writers went on. Each then read every acknowledged write, and took writes once there was room.
With one full disk of three, the writers stopped once, for 2.07 s.

**Attempts to break it.** One succeeded: [the room that was held could stop all writes](held-room-fills-the-disks.md), which is fixed. Later, [a voter that does not hear the leader held all writes up](writes-wait-for-a-deaf-voter.md), which is fixed too. In simulation, on three and six voters, a zone was killed, frozen or cut off between large writes, and no write took more than 1.1 s.
One slow disk of three does slow large writes and bursts, as long as it does not call itself slow. With delays of up to 1 s, 30 large writes took 2.1 s in place of 0.5 s, and the longest 1.6 s. None was refused.
With `fallocate` answering `EOPNOTSUPP`, real processes took small and large writes. Six real nodes took every write, within 0.8 s, while zones were frozen, killed and restarted, and then counted exactly those.

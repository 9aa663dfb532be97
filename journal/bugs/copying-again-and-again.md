# A slow node may copy its shards again and again while bulk loads go on

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** On ea67435, three nodes took updates and bulk loads of up to 25,000 triples from six clients, on full cores. After a kill, `hexad cluster up` had not ended in 300 s. That breaks P59 of
[the list of promises](../runs/verdicts.md). The nodes' logs were not kept. In 382 more restarts under the same load it did not happen again, and the slowest took 32 s.

**Cause.** A load [goes on without a node](../../docs/using/loading.md#what-a-load-waits-for) that is silent for about a second, and that node then copied its whole shard. If it was left out of another load during the copy,
it copied the shard again. The logs of those restarts show up to four such copies in a row, and copies of up to 20 s.

On 81be12b, a node was frozen for 1.5 s in every 5.5 s, and its copies were slowed to 14 s or more, while loads ran without a rest. In both of two runs it had begun its fourth copy after 120 s, and was not `ready`, nor 60 s after the loads and the freezes had ended.
On 2d26951 they ended after 45 s, in its third copy, and it was `ready` 31 s later. Without the freezes, one copy was enough, in four runs. That shows the loop, but not that it was what happened the first time.

The node's zone counted for no write meanwhile, so writes waited if another zone failed. No write was lost, and no answer was wrong.

**Fix.** A replica that cannot adopt a load [fetches the files that it lacks](../../crates/node/src/replicas/missed_load.rs) from a peer's staged ones, checks and syncs them like an upload, and goes on with its feed. Its peers
[keep an ended load's files](../../crates/node/src/load/kept.rs) until the shard's other replicas have got past it. So the work of catching up is that of the loads that were missed, and a copy is needed at most once, if the files had gone.
The log's rules are unchanged. The replica gives up its store's id before it fetches, as before a copy, so it is marked until it has applied the load and synced the base. No load waits longer than it did.

A copy that reuses the runs that it has was considered. It gains little, since each replica merges in its own way, and loads keep the lender's runs changing.

**Cost.** One new message, `node.read_staged`. A node with an ended load's files asks the other replicas for their status at each `review_interval`. Files stay for up to 20 s for a peer that is dead, and for as long as a living one
is behind. They are links to the store's runs until those are merged, and are kept only up to a quarter of the free space, and for 4,096 loads. Beyond that the replica copies, as before. A node that misses more than
`copy_bytes_per_second` of loads for good still cannot catch up.

**Tests.** crates/node/tests/replicas/missed_loads.rs. `a_replica_that_misses_every_load_while_it_copies_needs_only_one_copy`, `a_replica_that_was_frozen_during_a_load_copies_nothing` and
`a_fetch_survives_a_crash_and_takes_no_damaged_file` each fail without the fetch, and fail without the keeping. `no_write_relies_on_a_replica_while_it_fetches_files_even_if_the_load_counted_it` and
two_zones.rs: `a_zone_that_has_fetched_the_files_of_a_load_recovers_the_writes_that_it_counted_for` guard promise 1. All pass for 30 seeds.

The case on real processes, which was expected to fail, passed in both of two runs, the second without any copy. Beside that one, 51750b2 failed it. Two variants kept the node down for 26 s more, so that the files had gone, and froze it for
1.5 s in every 5.5 s or for 6 s in every 16 s. Each made one copy, of about 25 s, fetched what it had missed meanwhile, and was `ready`. The script depended on the machine's speed, and [has been replaced](../replaced-tests.md#a-replica-that-missed-a-load).
The first failure came once in 383 restarts, and its cause was never proved, so no run can show that this was it.

**Attempts to break it.** Somebody who did not write the fix found two ways in which it filled disks. Both are fixed. A node removed staged files only when all its replicas had reached the *newest* layout.

- A replica that stayed a few loads behind, which is the very case of this fix, so kept every file that it had fetched: those of 58 loads of 60. Each load is now judged by the commit by which it had ended.
  The test is `a_replica_that_is_always_some_loads_behind_removes_the_files_that_it_has_adopted`.
- Files that were kept for a peer did not go when the disk filled, if the keeper had meanwhile lost a store or adopted a later load in memory, although it then needs the room most. A node now remembers that it has been past a load,
  and keeps the files only for a store that may still need them. It forgets that when it restarts, so they then stay until all its replicas have stores again. The tests are `kept_files_make_way_for_the_copy_of_a_damaged_replica` and
  sick_disks.rs: `files_that_were_kept_for_a_peer_leave_a_full_disk_but_those_of_a_load_in_memory_stay`.

Files that stay after such a restart break no promise, and are kept on purpose: a replica without a store may only be slow to open, and may then need them for a load that it counted for. They take at most a quarter of the space that was free, and go once the replica
is whole (`kept_files_go_after_a_restart_once_a_damaged_replica_is_whole_again`). If the disk has no room for the copy, the node says so and waits, as with any full disk.

The first three tests fail without this change. These attempts found nothing:

- fetch_faults.rs has loads that each leave a replica out, and of which some replace a graph or are aborted. Fetchers and lenders are stopped before a random write, lose power, freeze and are drained. Every replica must end with exactly
  the committed quads and no staged file, and two zones must each recover the last write. It passed for 100 seeds.
- A folder of another history had a load of the same number with a file of the same name, and was the only one to have it. The handshake refused it, and the replica copied the right data: 20 seeds. Load numbers that
  `hexad recover` frees were only checked by reading: their files go before the node starts, and a folder of the old epoch cannot connect.
- On three real nodes of 128 MiB, four clients loaded for 150 s, with and without `--replace`, with an admin and a write token, and were interrupted, while nodes were killed and frozen. In one run before the change above and one after it,
  234 loads committed, and there were 450 fetches and no copy. Every graph was exact through every node. With a dead or frozen peer, the files went after 21 to 24 s.
- The checker, with `loads` and `releases`, found no violation under `pause:zone`, `stay-dead`, `kill:leader` and `recover-missed-load` (seed 7). It looks for staged files only once all faults have ended.
- `node.read_staged` is served only on the peer port, like the copy of a whole shard. No HTTP path gives a staged file to a write token. By reading, a name may hold only letters and digits, and the lender reserves each chunk's memory.

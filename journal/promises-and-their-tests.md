# The promises and their tests, at bca937f

The contract as it was worded then, with the tests that were written for each sentence. [The manual](../docs/promises.md) has today's.

| tests called | are | run them with `cargo test` and |
| --- | --- | --- |
| *simulation* | whole clusters on simulated disks and networks, under overlapping faults that a seed replays | `-p hexad-tests --test simulation` |
| *log*, *replicas*, *update* | the same machinery, aimed at one layer | `-p hexad-log`; `-p hexad-node --test replicas`; `--test update` |
| *store* | one shard on a simulated disk | `-p hexad-store` |
| *repair*, *recover*, *load*, *interface*, *writes*, *differential* | real processes, through HTTP and the command line | `-p hexad-tests --test NAME` |

Besides these, `crates/checker` was written from the promises alone. It records what clients send to real processes
and get back under faults, and checks the record.

## The faults

Any number of these, at once, on any nodes:

- a process is killed, or paused for any length of time, and may wake after another machine has taken its node's place;
- power fails, so that what was not synced is lost or torn;
- messages are lost or late, or cut off in one direction or both;
- a disk is full, blocks, or fails its writes;
- clocks disagree or jump. No answer depends on a clock.

And these, so long as one copy of each acknowledged write is left:

- a disk comes back empty, or as an older copy of itself;
- bytes on a disk change, or cannot be read.

**Two processes with one number.** The one that reaches the voters later after its start is the node, at whatever address. It counts as a voter only once the other voters have recorded that, and from then on
no quorum counts the earlier one, which stops with an error as soon as it hears from them. For the limits below, a replaced process that still runs is an older copy of its disk.

**The log never guesses.** A restarted voter counts only once it has heard from every voter, or from a majority that has been running. So a write is kept while any voter has it, however many
other disks are old, and the cluster waits if that voter is away, or if only a replica has the write. It also waits if most voters start on *empty* folders, or half of them in more than one zone,
until enough of their disks are back, or until `hexad recover`. A folder whose log has been removed or emptied counts as empty too (replicas: `voters_wait_while_half_have_lost_their_logs_but_not_their_folders`).
Otherwise, one that was in place at the founding never does.

**Every disk that had a write is old or empty.** *Older copies* cannot be told from current ones. If every node that had a write starts on an older or empty folder, the empty ones are few enough, and no node that
answers has seen the write, then all that the nodes can read or hear is what it would be had the write never been made. They must go on in that case, so they do in this one: **the cluster goes on without
that write, reports no error, and uses its commit number again.** With three nodes, that takes two such disks while the third had lagged.

Putting a newer disk back does not bring the write back, but **the two histories never mix.** Each has Raft terms of its own, the log remembers the term of every commit for ever, and nodes that disagree do not connect.
A folder of another history answers nothing, and keeps its files (replicas: the tests in `histories`). Beside a running quorum in two zones, its node stops. If both sides have such a quorum, or neither does, the nodes that serve stop,
the rest wait, and each names the commit at which the histories part. You then choose one, and move the other's folders aside. A folder is judged by the commits that it knows of. So if it was stopped within
moments of its *first* write after the two parted, and never heard that this was committed, it looks like that of a leader that lost an election, and that entry is replaced.

**Old folders that are a majority by themselves.** A folder does not know that it is a copy. If such copies are started while no
newer node can be reached, they answer from their old data and acknowledge writes that the cluster does not have. That takes one of these:

- Copies of a zone that was recovered with `--single-copy`, from before the other zones rejoined. (Without that flag they answer reads, but take no write.) Or copies from before the cluster grew, started with a cluster
  file of that time: if the file lists machines that were added since, they wait. On meeting the others they stop, or all answer 503,
  until the copies are moved aside (replicas: `an_old_copy_of_a_recovered_zone_that_went_on_alone_is_not_mixed_with_the_others`).
- Copies of all the voters, if every other member that was alive when they were made is started too and knows no better: it is a copy as well, or empty, or has been down ever since. Otherwise they wait
  (replicas: the tests in `old_voters`). They do not wait for a node that was retired, or had been silent for `dead_after`, when they were made, although it may have come back since and been given a vote. They do ask it, if the file lists it.
  All that they can read or hear is then what it would be after a power cut at that time, with that node gone for good, and from that a cluster must start. So delete the folders of retired nodes, and the copies of them.
- Replaced processes that still run, if they are most of the voters that they know. They look like voters that have been running all along, so they wait for no other member. Stop them.
  Fewer count as copies (replicas: `a_replaced_process_and_an_old_copy_wait_for_the_other_members`).

**A recovery behind a cut.** While the cut lasts, the other zones see exactly a lost zone, and go on; the recovered zone sees exactly what the operator told it, and answers reads without their writes. When they meet,
the recovered zone stops if it lacks a write and has taken none of its own (replicas: `a_recovered_zone_that_has_taken_no_write_gives_way_to_later_ones_and_can_be_undone`).
It is enough that one of its nodes has heard of that write, since it tells the voters, also after a restart (replicas: `a_recovered_voter_that_was_down_hears_of_later_writes_from_its_neighbour`).
Until it has reached them, they go on answering, which is a [known issue](../docs/limits.md).
If it could take writes and was then recovered again from a damaged log, it counts as having taken some.

**The last entry of a log.** Before a voter acknowledges an entry, it notes that the entry is synced, so that damage to it is not taken for a write that never
finished. The note is synced too. The entry then comes back from any other voter that has it. If none has and it may have been committed, the log stops with an error
(log: `voters_stop_if_every_copy_of_an_entry_that_was_only_just_acknowledged_is_damaged`, `a_power_cut_does_not_hide_damage_to_the_last_acknowledged_entry`).
It also stops if the logs end in damage and the notes are gone or do so too (replicas: `voters_that_have_lost_their_notes_do_not_go_on_without_a_damaged_last_entry`; log: `a_note_and_a_log_that_both_end_in_damage_are_not_taken_for_a_crash`).
If that has happened to most voters, no other log counts, since a file that is overwritten may have been shortened too (log: `a_voter_that_lagged_does_not_vouch_for_logs_that_are_both_shortened_and_overwritten`).
The same goes for logs that are cut off, within an entry or before one that the note still shows (log: `a_voter_that_lagged_does_not_vouch_for_logs_that_are_cut_off`). If the last entries have vanished from every log without a trace,
and from the notes too, no copy is left and the disks are older copies, as above, which is a [known issue](../docs/limits.md). `hexad recover` needs `--roll-back` if damaged notes could hide that (replicas: `logs_that_look_whole_but_have_no_notes_are_a_doubt`, `voters_that_have_lost_their_logs_are_still_a_doubt_after_a_start`).
It does not if the notes of only one zone are lost and all the other voters' are at hand, since each write is noted in two zones.
A voter whose note is gone, or shows that it has lost more than a power cut takes, counts as having had any write until it has caught up, even if its log looks whole
(log: `no_damage_to_a_voters_files_makes_it_forget_how_far_its_log_went`). If most voters are in that state, the log waits for `hexad recover`.
A note that has lost only its last write, beside a sound log, does not count as lost, since a power cut leaves the very same files (replicas: the tests in `notes`).
The same goes for a note that has lost several whole writes, if the entries beyond it could have been one batch. Otherwise they are kept, as a doubt (log: `a_cut_note_hides_a_commit_only_if_a_power_cut_leaves_the_very_same_files`).

**A recovery keeps only what was committed.** A leader that was cut off may hold a write that the other zones went on to refuse. It is left out, since no note says that it is committed. If that voter's note is
damaged, nothing tells such a write from an acknowledged one. The command then stops and says so, and with `--roll-back` it keeps the write (replicas: the tests in `refusals`).
A power cut that garbles the note's last write, or ends it within its first copy, has the same effect. No fix can avoid that, since damage to a record that was finished, and acknowledged, can leave the same bytes.

**Damage on every copy.** Voters whose logs are damaged in different places fill each other's holes, and stop only for an entry that is intact nowhere
(log: `voters_come_back_if_each_entry_is_intact_on_one_of_them`). If no replica of a shard is sound, a damaged ordering is built again from another of the same replica, and a damaged dictionary is put
together from those of all the replicas (replicas: `replicas_that_are_each_damaged_in_another_ordering_come_back`, `replicas_whose_dictionaries_are_each_damaged_in_another_place_come_back`).
`hexad recover` builds an ordering again in the same way (replicas: `a_zone_with_a_damaged_ordering_is_recovered_with_everything`), and mends a dictionary from the other replicas and the logs
(replicas: `a_recovery_mends_the_dictionaries_of_two_replicas_from_each_other`, `a_zone_with_a_damaged_dictionary_is_recovered_with_everything_if_its_log_has_the_terms`).
A whole file of the dictionary is taken from a replica that has the same, or written again from its terms. The manifest says of which commits the terms of each file are, and has a digest that the terms must give
(replicas and store: the tests in `lost_runs`). If they do not, the command does not use that replica.
It builds a side of which no ordering is left from the other side of all shards (replicas: the tests in `lost_sides`). If nothing is left to say where a spreading hub's entries were, it finishes the spreading itself, in every shard.
A replica that has lost both copies of its manifest is no copy, since nothing else in it says which graphs were dropped. Nor does a start wait for one whose manifest has been unreadable for two seconds.
The command also replays the intact entries of all logs, even if every Raft snapshot is lost, or an earlier entry that the replicas have synced
(recover: `writes_and_a_load_after_the_lost_entries_of_a_split_and_a_load_are_recovered`, `the_entries_of_logs_that_have_lost_their_raft_snapshots_are_recovered`). The idempotency keys that were only in the lost part are gone, and it says so.

No recovery can pass an entry that is intact nowhere and that some shard has not synced. Nothing says what it did to that shard, and the later writes may have been computed from it and use its ids, so keeping them would give a state
that never was. The same holds for a change of the layout of which every entry and every saved copy is lost. The command then refuses, unless it is told to roll back.

**One zone alone.** Every acknowledged write is in two zones that could each [recover](../docs/running/recovery.md#recovering-from-one-zone) it alone. The third zone may be behind: it may have been down, be copying
a replica, or lack a load's files. It then recovers only to where it stopped, and the command names the shard and the commits that it lacks. A node that merely lags does not keep its zone from being
recovered, since the zone's other nodes keep old versions, replaced folders and log entries back to the zone's *base*, a commit that all of its replicas have synced. They give that history up after a day, or if
they run short of disk or memory, but only once two other zones hold every write that relied on it.

**Not covered:** a node that lies, faulty memory, a disk that claims to have synced in every zone at once when it has
not, and damage that keeps a checksum valid. A cluster with one zone keeps one copy, and says so.

## 1. An acknowledged write is durable in two zones, and is not lost while one copy survives

A write or a load is acknowledged once a majority of the log's voters has synced it and then a note that it is committed, and two zones could each recover it alone. Such a zone has a replica of every shard that has synced
the zone's base and got the files of every load since, and a voter with that note, whose log reaches from the base to the write. A replica that may lack data is *marked* in the log until it has caught up: when it is new,
misses a load's files, is damaged or falls behind the log, is being replaced while its node is silent, and whenever its node starts. A disk that fails just before an acknowledgement, and has not yet been reported, is like one that fails just after it.

A zone discards entries and old folders only when its own base has passed them. A retiring node leaves only then, so its folder can be deleted at once.

| under | test |
| --- | --- |
| a power cut at any moment, after which two zones must each recover everything | simulation: `two_zones_could_each_recover_every_acknowledged_write_and_load`, and every scenario with a recovery |
| a zone that missed a load, is copying, or is new | replicas: `a_zone_that_missed_a_load_counts_for_no_write_until_it_has_copied_the_shard`, `a_zone_that_is_copying_counts_for_no_write_however_it_came_to_lack_the_data`, `a_zone_that_is_replacing_a_lost_machine_counts_for_no_write`, `a_load_waits_until_a_new_zone_has_every_shard` |
| a node that retires, or runs short of room | replicas: `a_retired_nodes_folder_can_be_deleted_as_soon_as_it_has_left`, `a_retiring_voter_stays_and_keeps_its_log_while_a_neighbour_lags`, `a_node_that_is_short_of_room_discards_nothing_until_two_other_zones_have_it` |
| `kill -9` of every node in mid-write | repair: `killing_every_node_in_mid_write_loses_nothing_acknowledged_and_leaves_nothing_in_part` |
| a power cut everywhere | replicas: `a_power_cut_everywhere_loses_no_acknowledged_write` |
| failing syncs | log: `a_write_is_not_acknowledged_while_a_majority_cannot_sync`; replicas: `the_log_keeps_what_no_replica_of_a_shard_could_sync` |
| empty and old disks | replicas: `every_disk_can_be_emptied_in_turn`; repair: `a_node_that_returns_empty_or_rolled_back_is_rebuilt_unseen_by_clients` |
| files that are removed, moved or replaced within the folder of a running node | log: `a_voter_whose_open_files_lose_their_names_acknowledges_nothing_from_them`; replicas: `a_zone_whose_files_are_removed_while_it_runs_counts_for_no_write_until_it_has_them_again`, `a_voter_that_loses_its_log_while_it_runs_is_a_stand_in_after_a_restart`, `voters_that_lose_their_logs_while_they_run_are_a_doubt` |
| the folder of a running node is moved, and another takes its place | membership: `a_node_whose_folder_is_moved_acknowledges_nothing_and_leaves_the_one_in_its_place_alone` |
| C is cut off while A and B commit; B returns rolled back while A is down | log: `a_rolled_back_voter_and_one_that_was_cut_off_wait_for_the_survivor` |
| a restart with a voter away, and other disks old or empty | log: `six_voters_wait_for_one_while_a_zone_is_old_or_empty`, `six_voters_wait_if_those_that_are_away_may_hold_the_last_copy`, `restarted_voters_do_not_lower_their_floor_while_the_voter_that_set_it_is_away`; replicas: `a_voter_that_alone_held_writes_is_waited_for_and_brings_them_back`; simulation: `a_cluster_that_starts_cold_without_one_voter_waits_for_it`; repair: `the_default_cluster_waits_for_one_machine_while_a_zone_is_old_or_empty` |
| empty folders in place of half of the voters, or more | replicas: `voters_wait_while_half_or_more_are_empty_stand_ins_in_several_zones`; recover: `with_two_zones_emptied_the_launcher_names_the_commands_that_go_on_and_they_keep_every_write` |
| an operator who founds, grows, retires, changes addresses, mounts the wrong disks, leaves voters off and recovers | simulation: `an_operators_changes_and_mistakes_break_no_promise`, `an_operator_loses_only_the_writes_that_a_command_warned_of`; replicas: `a_voter_that_lagged_does_not_go_on_with_two_whose_disks_are_unmounted` |
| a frozen node is replaced, and its old process wakes | replicas: `a_frozen_voter_that_was_replaced_counts_for_nothing_when_it_wakes_and_stops`; log: `a_vote_that_its_voter_may_have_forgotten_elects_nobody`, `an_acknowledgement_that_its_voter_may_have_forgotten_commits_nothing`; membership: `a_paused_node_that_was_replaced_at_another_address_stops_when_it_wakes`; the simulated operator |
| a shard that moves | replicas: `the_last_replica_serves_throughout_its_move_and_is_kept_until_two_zones_have_synced` |
| two zones lost for good, and `hexad recover` | recover: `one_zone_keeps_every_write_works_alone_and_grows_back_to_three` |
| the same, and the surviving voter was a deposed leader, or any one file is damaged | replicas: `the_last_entries_of_a_deposed_leader_are_not_replayed`, `with_any_one_file_damaged_a_recovery_gives_whole_writes_or_refuses_and_looking_changes_nothing`; simulation: `a_recovery_from_one_zone_gives_whole_writes_or_refuses` |
| the same, and one of the zone's nodes was cut off for long | replicas: `a_voter_keeps_the_log_for_a_node_of_its_zone_that_was_cut_off_for_long`, `a_zone_whose_only_voter_was_cut_off_for_long_goes_back_to_where_it_stopped`, `a_replica_that_is_copied_afresh_keeps_its_old_folder_while_its_zone_lags`, `the_logs_of_two_voters_bring_a_third_nodes_replica_up_to_date` |
| growing back after a recovery | replicas: `after_a_recovery_writes_wait_until_a_second_zone_has_copied_every_shard` |
| a recovery that is cut short, or given a stale report | replicas: `a_recovery_can_be_cut_short_at_any_write_and_keeps_what_it_replaces`; recover: `a_report_from_an_earlier_drill_is_refused_and_changes_nothing` |
| reads that fail, on any number of nodes | log: `one_failed_read_at_any_point_of_a_start_loses_nothing`; replicas: `a_replica_that_cannot_be_read_is_not_given_up_for_an_older_copy`; simulation: `the_promises_hold_when_files_cannot_be_read` |
| files that another version wrote | log: `bytes_of_an_unknown_format_stop_the_node_and_stay_as_they_are`; replicas: `a_manifest_of_an_unknown_format_stops_the_node_and_is_not_replaced` |

An update is all or nothing, and so is a bulk load (load: `a_load_that_is_killed_leaves_nothing_visible_and_no_files`).
A load that replaces a graph is one commit (simulation: `a_graph_is_replaced_in_one_commit_under_faults` and
`a_recovery_in_the_middle_of_loads_leaves_each_graph_one_whole_release`), and with a write token it can change no other graph (replicas: the tests in `confined`).
After a 4xx or a 503 nothing has changed; after a 504 or a broken connection the outcome is unknown. A node's refusals bear the header `Hexad-Refused`.
Behind a proxy, believe only those: a proxy may answer 503 after it has passed a write on. Nor may a proxy itself send a write a second time. An update
that is sent again with its `Idempotency-Key` within ten minutes applies once (log:
`a_key_holds_for_ten_minutes_across_restarts` and `no_fault_of_one_disk_loses_a_key_and_old_files_are_removed`). The same key with
another request is refused (writes: `a_key_repeats_its_own_request_and_refuses_any_other`).

## 2. A query reads one committed snapshot, with every write acknowledged before it started

The snapshot is confirmed by a quorum after the query arrives, and a replica answers only once it has applied it.
It holds only commits that a majority has noted on disk, so a recovery from most voters takes back nothing that a query has shown. Updates are strictly serializable.

| under | test |
| --- | --- |
| every fault above | simulation: `the_promises_hold_under_faults` |
| a leader that was paused and deposed | log: `a_leader_that_was_frozen_hands_out_no_old_snapshot` |
| a process that has been replaced | log: `a_replaced_process_does_not_help_to_confirm_a_snapshot` |
| flushes and compactions | store: `every_snapshot_of_every_history_is_exact` |
| rival updates | update: `rivals_lose_no_increment_and_only_one_claims_what_is_free` |
| rival conditional writes at `/store`, while leaders are killed | writes: `conditional_writes_lose_and_repeat_no_increment_while_nodes_crash` |

## 3. Results are exact

If a node fails or stalls, the query runs again on other replicas, and only one of its attempts counts. Rows of two attempts never meet.

| under | test |
| --- | --- |
| no fault: random queries against an oracle | differential: `one_node`, `three_nodes`, `twelve_nodes`, `spilling` |
| no fault: random updates of several operations, and Graph Store requests, against a model | differential: `requests_do_what_the_protocols_say` |
| crashes, pauses, cuts and retries | simulation: `the_promises_hold_under_faults` |
| moves and splits amid faults | replicas: `moves_and_splits_survive_any_faults` |
| a term that becomes a hub | replicas: `popular_objects_become_hubs_while_their_entries_are_written_and_deleted`, `a_replica_that_goes_back_in_time_leaves_no_entry_of_a_hub_behind` |
| a term that is written while a query computes it | `-p hexad-exec`: `a_term_that_is_written_while_two_tasks_compute_it_has_one_id` |
| corrupt files | store: `a_bit_flipped_under_an_open_store_is_found_and_never_served` |

## 4. If a shard is out of reach, a query that needs it fails, and never in part

The answer is a 503 that names the shard. If a replica is alive and only late, that is overload, and the answer is a 429. An answer is finished before its status line is sent, unless the client
asks for `stream=true`; then a failure writes an invalid line and breaks the connection. HTTP/1.0 could not show that, so it is never streamed to.

| under | test |
| --- | --- |
| every replica of a shard is down, with `voters_max = 3` (with six voters on six nodes, [the log stops too](../docs/promises.md#where-time-is-the-price)) | repair: `without_a_shard_only_the_requests_that_need_it_fail_and_they_name_it` |
| the same with six voters | repair: `the_default_cluster_names_the_nodes_of_a_shard_that_is_down_and_serves_again_when_they_return` |
| a failure in mid-stream | interface: `a_stream_that_fails_ends_in_an_invalid_line_and_no_last_chunk` |

## 5. A node stays within its memory budget

The budget bounds `RssAnon + RssShmem`. A query spills, or gets a 422 or, if other requests are in its way, a 429. Writers that outrun the shards are
slowed, and get a 429 only when there is no memory or connection left to hold their requests, or no memory for their idempotency keys: voters of 256 MiB have room for
about 1.5 million keys, which by arithmetic is 2,300 a second. A write beyond that is refused at once.

The transport's queues come out of the part of the budget that no pool gets. However many peers there are, they hold about an eighth
of the budget for sending and a sixteenth for receiving. The connections to peers themselves, with their TLS buffers and the frames that are arriving, get another eighth. Beyond
that the quietest are closed, and dialled again when they are needed. What many connections hold is taken from the cache and from queries. A term is held whole, so none may be longer than 2.5 MiB, whatever the budget.

The budget has no room for all those limits beside full pools. So a node keeps one total of its pools, connections, queues and threads, and of whatever else it finds resident.
From about four fifths of the budget on, the cache gets no more than a quarter of its pool, queries get no more than half of theirs, and peers' connections keep a quarter of their share. Queries then spill, or get a 429, sooner.
The total makes work give way. It does not take back what a running query holds, so the last fifth of the budget is a margin that has been tested, not proved.

A commit that finds no memory is written straight to disk, by one shard at a time. Shards also take turns with large parts of the log, and with merges.
A query has a task for each shard, and each task is counted, so a small node with hundreds of shards runs only a few queries at once. The tasks of one stage start in turns if there is no room for all.

A replica cannot refuse a commit, so the log's leader refuses (422) one that the member with the least memory could not hold. A `DROP`, `CLEAR` or `PUT`
counts once for each shard, and every shard remembers it for `query_time_max`. When those fill their share of some node's memory, more get a 429.
That counts nodes that are down. One that returns to more of them than it can hold waits until it has forgotten the older ones, and so may take several times `query_time_max` to catch up.

| under | test |
| --- | --- |
| operators with almost no memory | differential: `spilling` |
| groups and sort keys far larger than their rows | `--test hostile_queries` |
| a store far larger than memory | store: `a_store_far_larger_than_its_memory_keeps_few_runs` |
| a thousand frozen peers, and many that send at once | `-p hexad-runtime --test backlog` |
| documents that expand: entities, prefixes, bases, nesting, compression | `-p hexad-formats --test bounds`; graph_store: `a_bad_document_leaves_the_graph_as_it_was` |
| silent connections, unfinished bodies, and streams that nobody reads | hostile_clients: all |
| queries that copy or repeat a part of themselves thousands of times | hostile_queries: all |
| deep queries on many threads, many `DROP`s, nodes with different budgets, long lists of graphs, thousands of stages, and answers that grow as they are escaped | `--test memory` |
| the heaviest queries and updates while 1,800 TLS connections stall, a node with 64 shards that catches up, and one with 256 that sorts | `--test memory` |
| commits that find no memory, and many shards that merge at once | store: `commits_that_find_no_memory`, `the_unfinished_merges_of_many_shards` |
| terms of megabytes | load: `long_terms_are_merged_read_and_dumped_within_the_budget_and_longer_ones_are_refused` |
| more idempotency keys than fit in memory | log: `voters_hold_more_keys_than_would_fit_in_their_memory`; update: `an_update_whose_key_the_log_has_no_room_for_is_refused_at_once` |
| huge updates | update: `an_update_too_large_for_memory_is_refused_but_a_drop_is_never_too_large` |
| fifty huge queries at once, and overload | `hexad bench --scenario memory` and `overload`; see [stress.md](runs/stress.md) |

## Repair needs no operator

| what happens | test |
| --- | --- |
| Losing any one of three zones stops reads and writes for at most 2 s. **On busy cores this is [known to fail](runs/checker.md#the-runs), sometimes by seconds.** | log: `losing_the_leaders_zone_stops_nothing_for_two_seconds` |
| A node that is killed, frozen or slowed under load costs no error. At three times its capacity a cluster refuses the heaviest queries early, and serves the rest. | `-p hexad-node --test overload` |
| A zone that is cut off from the leader's alone goes on through the third. | log: `a_zone_that_is_cut_off_from_the_leaders_alone_goes_through_the_third` |
| Of six voters, one restarts while another is down. | log: `no_fault_breaks_a_promise_with_six_voters`, `of_six_voters_one_that_restarts_waits_for_a_zone_that_is_down_but_not_for_one_voter` |
| A node with an old or empty disk catches up before it votes or answers. | log: `of_five_voters_one_can_restart_empty_while_another_is_down`; replicas: `a_node_with_an_old_disk_is_copied_once_the_log_has_moved_on` |
| Corruption is found on reading or by a scrub, reported, and repaired from a peer. | repair: `a_node_says_that_its_files_are_corrupt_and_repairs_them_unseen_by_clients`; log: `the_scrub_finds_a_damaged_record_and_a_peer_repairs_it` |
| A damaged replica that has moved or split away is deleted instead. | replicas: `a_replica_that_was_split_away_goes_early_if_it_is_damaged_or_its_node_restarts` |
| Full disks refuse writes, serve reads, and recover when there is room. | replicas: `full_or_failing_disks_refuse_writes_serve_reads_and_recover`; log: `full_disks_refuse_writes_and_serve_reads_until_there_is_room`, `reads_go_on_whichever_disk_fills_first` |
| A load that commits as disks fill up can be read at once. | replicas: `a_load_that_commits_on_full_disks_is_read_and_survives_a_crash` |
| A node whose [disk blocks or fails](../docs/running/maintenance.md#when-a-disk-blocks-or-fails) is not ready, is gone round, gives up the lead, holds up no hub, split or load for long, and is replaced after `dead_after`. Its requests end at their `timeout`. | replicas: `sick_disks`; repair: `stalled_disk` |
| A node that is full, or keeps failing to write a replica, holds up no split or repair, and is replaced if its zone has room. | replicas: `sick_disks` |
| A node that stays dead for `dead_after` loses its replicas and its vote to its zone. | repair: `a_dead_voters_shard_and_vote_go_to_its_zone` |
| A voter that has come back and says that it is ready does not then lose its vote for having been away. | replicas: `a_returning_voter_keeps_its_vote_once_every_node_is_ready` |
| Nodes join and retire, and shards split, without a failed request. | repair: `a_cluster_grows_splits_and_retires_a_founder_without_failing_a_request` |
| Further copies are added and removed without a failed request, and one that is down holds up no write or load. | repair: `copies_are_added_and_removed_without_failing_a_request`, `machines_that_join_hold_a_further_copy_and_take_it_with_them_when_they_retire`, `further_copies_that_are_down_hold_up_no_load_and_get_it_when_they_return`; simulation: `the_promises_hold_while_copies_are_added_and_removed`, `bulk_loads_reach_all_copies`, `a_zone_with_several_copies_recovers_whole_writes_or_refuses` |
| A folder or a peer of another cluster, node or format is refused. | node: `a_folder_is_refused_to_everybody_but_its_owner`; runtime: `strangers_are_refused_and_do_no_harm` |
| A cluster is founded once. An empty folder only ever joins, through any member. | membership: `nodes_serve_nothing_until_init_and_two_at_once_found_one_cluster`, `an_emptied_founder_neither_starts_nor_can_be_made_to_start_a_second_cluster`, `when_every_founder_has_been_retired_new_and_emptied_nodes_still_find_the_cluster` |
| Nodes of different clusters or epochs never mix, [within these limits](../docs/running/deploying.md#what-a-node-belongs-to). | membership: `folders_of_two_clusters_with_one_name_never_mix`; replicas: `nodes_that_run_on_behind_a_cut_stop_when_they_meet_the_recovered_cluster` |
| Addresses can change, one at a time or all at once. | membership: `queries_loads_and_restarts_work_after_every_address_has_changed` |

## Where time is the price

- A restarted voter cannot tell whether its disk was rolled back. So with three voters, a restart while another
  is down stops the cluster until that one returns. Five or six voters ride that out, but a restart while *two* others are down, as with a whole zone, stops them too.
  A node that has just been given a vote counts as restarted.
- A node that has restarted serves nothing from its replicas until a quorum has answered it, and a voter reads its log twice when it starts.
- A folder of another history keeps the cluster from starting until it is moved aside, and stops a cluster whose voters are all in one zone.
- Six voters need four. So a zone and one more voter, or one voter in each zone, stop the log. In a cluster of six nodes, that
  is so whenever all three replicas of a shard are down. One that is founded with three nodes in each zone has only two votes on any shard, until replicas or votes move.
- Writes get a 503 while too many voters' disks are full or failing to leave a majority. Those that were taken before the leader heard of it
  wait for the disks and may get a 504.
- Each voter holds up to 4 MiB of its disk in advance, and more before a large write, so that elections, and with them reads, go on when it is full (log: `voters_whose_disks_are_full_elect_one_leader_after_another`).
  What a write leaves over goes to later ones, and is given back if it keeps the disk short.
  A write is proposed only once the voters hold the room for it, and gets a 503 if no majority can (log: `disks_that_fill_one_after_another_under_large_writes_outlast_the_leaders_zone`).
  It waits up to 2 s for a minority, which is then left behind. A voter that is left behind on a full disk cannot help to replace the leader, nor can one whose disk is full and cannot allocate in advance.
  If it is needed for that, reads stop until there is room. The 503 names the full disks.
- A node that restarts on a full disk, with a bulk load that it could not yet make durable, serves reads. It is not ready, and counts for no write, until it has room.
- Every batch of writes waits for two round trips between the voters, and for three syncs on each: that of its entries, that of the note which says so, and that of the note that they are committed.
- While short queries wait for cores, and for a few seconds afterwards, a write may wait up to 60 ms longer for its batch.
- On machines so short of cores that pings are late, it takes up to 8 s to tell a frozen shard or log from a starved one. A request with less time gets a 429 or a 504, and not the 503.
- Queries that pile up during an outage of more than a second or so get a 429 when it ends, unless they can be served at once.
- A node whose file has other settings for tokens than the cluster does not run. One that is out of touch with the log serves only its probes, `/metrics` and `/admin/cluster`.
- Loads [take turns](../docs/using/loading.md#who-may-load) when many run at once, and one without the `admin` role is aborted after `confined_load_time_max`.
- While one zone is down and another is copying a replica, writes wait for up to 20 s, and then get a 503 that names the zones and shards. Reads go on. The same holds while two zones are copying. With two zones, every refill stops writes.
  So does growing from one zone, from when a second has a member until it has every shard. So does a shard that has been lost in two zones, for the other shards too.
- A node that missed a load keeps its zone from counting until it has caught up, or has been replaced after `dead_after`. So a load is refused while nodes are down in two zones.
- While nodes are down in two zones, the log is not trimmed. A node does not finish retiring while another of its zone is down.
- A disk that blocks is noticed after 1 s by queries, and after 5 s otherwise. A leader's can stop writes for that long. A request that was itself waiting for its entry node's disk gets a 504, or breaks off if its answer was being read from there.
- A disk that is slow, but ends every call within 5 s, is not gone round by splits and loads. Queries go round it once four reads in a row have each taken 100 ms.
- A split is put off for as long as a dump or a load stays open, and is called off by a disk that has been sick for 15 s, or if it would thus hold up a retirement. A load waits while a replica is far behind with merging earlier ones.
- Two zones have two voters. Every write is in both, and losing either stops the cluster. If a third zone has left them two voters each, a dead one is replaced by a node of its zone that has no vote.
- A replica is rebuilt only within its own zone. If the zone has no other node, the shard stays at two copies.
- If every replica of a shard comes back as a disk from before the split that made it, the shard is derived again from its parent, on whichever node still has that. If the log has been
  trimmed past those disks, or a load has gone into the shard since, no copy of those commits is left. The 503 then says which they are.
- A shard that is damaged on *every* replica is out of service until one has been repaired, which takes a sort of each damaged ordering. If every replica has lost all three orderings of one side,
  or the terms of one bucket, and no other has the same files, it stays so until `hexad recover` is run, which looks in more places. The exception is a shard that no bulk load has gone into, while the log has never been trimmed: it is then built again from the log.
- `hexad recover` cannot use a replica whose dictionary it cannot mend. Nor can it use one that has lost a side, if the other side of some shard is lost too. If the zone has no other replica of that shard, and its log has been trimmed, the recovery is refused.
- A start of the whole cluster also waits for each machine that the file lists and that has yet to join, and for every member without a vote, unless it is being retired or had been silent for `dead_after`.
  Any of them may be the only one to know that the voters' disks are old copies. An empty node in its place will do. The same holds whenever half of the voters or more restart together, and so for a lone voter and for either of two.
  No node can be retired during that wait, so retire a dead member before such a restart.
- A node's start takes up to 3 s longer while its file lists a silent machine that was retired, or that a recovery gave up.
- A node that comes back after `dead_after` is not `ready` until the leader has recorded that, which takes up to `review_interval`.
- While votes are about to change, one node of each zone concerned is not `ready`. Between three voters and five there is a moment in which losing one zone stops the log.
- A recovered zone that has taken no write stops when it meets later writes from before the recovery, until the operator [chooses](../docs/running/recovery.md#undoing-a-recovery).
- If most voters have lost the ends of both their logs and their notes, or the notes themselves, the log waits for `hexad recover --roll-back`, even if another voter has everything.
- A Graph Store write that must know whether its graph exists can get a 409, and change nothing, if it is very large, the graph has just been emptied, and several bulk loads commit each second.
- `SERVICE SILENT` gives a 400 if an endpoint fails for the values that it is sent and answers without them.
- A zone that is recovered alone takes no writes until a second zone holds every shard, unless you pass `hexad recover --single-copy`.
- After every voter has stopped, a start needs all of them back, and any node that was being given a vote. Empty replacements will do for fewer than half, or for one zone. The 503
  names the machines that are missing, and [the ways on](../docs/running/maintenance.md#when-a-voter-stays-away).
- Half of the voters never go on alone, nor does one of two zones, except by `hexad recover`, which stops every node.
- A write with an `Idempotency-Key`, and a small load, take one more round trip to the leader. For three seconds after a node has been paused or cut off for over half a minute,
  or its start was paused or stood still for 20 s, such writes may get a 504 from it, since they may be older than the keys that are left (log: `a_request_that_outlives_the_key_of_its_first_sending_is_refused`).
- A query that runs for longer than `query_time_max` fails.

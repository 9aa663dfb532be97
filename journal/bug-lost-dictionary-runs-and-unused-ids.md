# A recovery cannot always prove that it has found all terms of lost dictionary runs

Status: tried

**How it shows.** A load reserves ids and is aborted. Later the only surviving replica loses two runs of its dictionary. Every term is in the log or in another damaged replica, yet `hexad recover` does not use that replica. It changes nothing, and `--roll-back` loses writes.

**Cause.** The manifest has a checksum for each run, but nothing records which term was in which. And an id that never had a term looks like one whose term is lost.

**What was tried.** The log's counters [now prove](bug-recovery-and-whole-files.md) a dictionary whole if every id below them has its term. That settles the usual case. It is not enough if:

- ids were given out and never used, as by an aborted load, or by commits that a recovery dropped;
- a load was open at the replica's last commit, or a later recovery kept terms of commits that it dropped;
- no log at hand has its Raft snapshot and reaches that commit;
- a lost term has two ids, since only the order of the runs told which counts.

One lost run is still proven by its checksum in the first three cases, unless it needs terms from a replica that has newer ones too.

**What was tried next.** A run holds the terms of commits that follow each other. So the newest lost run is written with the log's terms of ever more commits, until it has the manifest's checksum, and then the one before
(`crates/store/src/repair/split.rs`). The oldest is what remains, from the logs and the other replicas, and must have its checksum too. Each file is then the one that was lost, so no counter is needed. That settles the case in which
the log has every term. It costs a search of up to 2 GiB of terms for each such store, only when the other proofs have failed, and changes no format.

**What is still refused.** Several lost runs for which the counters are no proof, if one that is not the oldest:

- has terms that are in no log at hand, because that was trimmed, or because a bulk load brought them;
- is too large for the search, which holds 32 MiB of the newest terms, and whose work grows with the square of a run's commits;
- was not made by flushes and merges, but by an earlier repair.

The oldest is also refused if it needs terms from a replica that has newer ones too, and no counters are at hand.

**What is left to try.** All shards could be searched for ids that have no term, which takes the quads as proof. Or the manifest could record the highest ids of each run, which changes its format, and adds up to
three numbers for each bucket and run. Neither has been tried.

**Attempts to break it.** The proof by counters was read against rolled-back stores, deposed leaders' entries, open loads, logs that began again and terms with two ids. No way to a missing or a wrong term was found.

**Tests.** replicas: `several_lost_runs_are_written_again_although_a_load_was_aborted` and `checksums_of_newer_runs_do_not_vouch_for_the_oldest`.
`lost_runs_are_written_again_from_a_replica_that_is_ahead_although_a_load_was_aborted` shows what is still refused, and is expected to fail.

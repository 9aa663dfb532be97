# A recovery cannot always prove that it has found all terms of lost dictionary runs

Status: tried

**How it shows.** A load reserves ids and is aborted. Later the only surviving replica loses two runs of its dictionary. Every term is in the log, yet `hexad recover` does not use that replica. It changes nothing, and `--roll-back` loses writes.

**Cause.** The manifest has a checksum for each run, but nothing records which term was in which. And an id that never had a term looks like one whose term is lost.

**What was tried.** The log's counters [now prove](bug-recovery-and-whole-files.md) a dictionary whole if every id below them has its term. That settles the usual case. It is not enough if:

- ids were given out and never used, as by an aborted load, or by commits that a recovery dropped;
- a load was open at the replica's last commit, or a later recovery kept terms of commits that it dropped;
- no log at hand has its Raft snapshot and reaches that commit;
- a lost term has two ids, since only the order of the runs told which counts.

One lost run is still proven by its checksum in the first three cases, unless it needs terms from a replica that has newer ones too.

**What is left to try.** The lost runs could be split at each commit of the log until the checksums fit. Or all shards could be searched for ids that have no term. Either would take the checksums or the quads as proof.
Recording the highest ids of each run in the manifest would be simpler, but changes its format.

**Test.** replicas: `several_lost_runs_are_written_again_although_a_load_was_aborted`, which is expected to fail.

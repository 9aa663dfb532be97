# Files that were cut or lost whole were given up, although their contents were intact

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** Each replica lost another run of its dictionary, or a zone's only replica lost one whose terms were in the log. `hexad recover` refused, or offered to drop most writes.
A manifest or a `base` that was cut short was given up although its first copy was whole, and a `base` cut exactly in half was taken for an unknown format.

**Cause.** A patch needs the run's root. A recovery did not use identical runs, as running nodes do. And the two copies in a file were found from its length.

**Fix.** A recovery copies identical runs from the other replicas. A run of the dictionary that is still lost is written again from the terms of the logs and the other replicas (`crates/store/src/repair/rebuild.rs`).
At first the proof was the run's checksum, or the log's counters. Both refused too much, and the manifest now [has an inventory of each run](lost-dictionary-run-and-its-list.md). The end of a first copy is now searched for.

**Cost.** For each lost run, a report reads the dictionaries once more, and the logs once for each 128 MiB of that run's terms.

**Tests.** replicas: `a_lost_run_of_the_dictionary_is_written_again_if_the_log_has_its_terms`, `replicas_that_have_each_lost_another_run_of_the_dictionary_are_recovered`,
`a_manifest_or_a_raft_snapshot_that_is_cut_behind_its_first_copy_costs_nothing`.
Also those in `lost_runs.rs`, and the store's in `repair/rebuild.rs`.

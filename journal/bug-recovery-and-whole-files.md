# Files that were cut or lost whole were given up, although their contents were intact

Status: fixed

**How it showed.** Each replica lost another run of its dictionary, or a zone's only replica lost one whose terms were in the log. `hexad recover` refused, or offered to drop most writes.
A manifest or a `base` that was cut short was given up although its first copy was whole, and a `base` cut exactly in half was taken for an unknown format.

**Cause.** A patch needs the run's root. A recovery did not use identical runs, as running nodes do. And the two copies in a file were found from its length.

**Fix.** A recovery copies identical runs from the other replicas. If one run of the dictionary is still lost, it writes all terms of the logs and the other replicas that the store's other runs lack, and uses the result
if it has the checksum that the manifest lists (`crates/store/src/repair/rebuild.rs`). The end of a first copy is now searched for.

At first that refused a replica which had lost two runs, or needed over 128 MiB of the logs' terms, or terms from a replica that has newer ones too. The logs' terms are now read a range of ids at a time.
And the log's counters at the store's last commit give a second proof (`crates/log/src/recovery/counters.rs`): later ids are left out, and if every earlier one has its term, all lost runs are written as one.

**What is still refused.** Runs for which neither proof holds, unless they can be [told apart by their checksums](bug-lost-dictionary-runs-and-unused-ids.md).

**Cost.** A report on such a store reads the dictionaries about ten times more, and the logs as often for each 128 MiB of their terms.

**Tests.** replicas: `a_lost_run_of_the_dictionary_is_written_again_if_the_log_has_its_terms`, `replicas_that_have_each_lost_another_run_of_the_dictionary_are_recovered`,
`a_manifest_or_a_raft_snapshot_that_is_cut_behind_its_first_copy_costs_nothing`.
Also those in `lost_runs.rs`, and the store's in `repair/rebuild.rs`.

# A recovery gave up a dictionary whose terms were intact elsewhere

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** One bit changed in the dictionary of a zone's only replica, and `hexad recover` refused, although the log still had the terms. It also refused two replicas that were damaged in different pages.
Running nodes [mend each other](b10-damaged-on-every-replica.md), but only with a quorum, and a cluster that needs a recovery has none. So acknowledged writes were stranded.

**Cause.** A report looked at each store alone, and a repair knew no unit smaller than a bucket.

**Fix.** A run lists each id twice, with its text and under the hash of that (`crates/store/src/repair/patch.rs`). Lost hashes follow from the terms. Lost terms are named by the hashes, and are taken from any other replica,
however far behind, or from a committed entry of any log. Each must fit its hash, and both tables must come to the counts in the run's root. Running nodes do this too, without the logs.

If the root is lost, or a patch would take over 4 MiB, a recovery takes whole buckets from a replica that has synced at least as much, as running nodes do.
It looks in all folders of its machine, and in those named with `--log-from` (`crates/node/src/recovery/mending.rs`).

**What is still refused.** Runs for which none of this is enough are [written again](recovery-and-whole-files.md) from their terms, [if those can be proven to be all](lost-dictionary-runs-and-unused-ids.md).
Lost hashes are not guessed if a bulk load gave one of their terms a second id, since only their order told which counts. The command names the file, and changes nothing.

**Cost.** A report on a damaged dictionary reads the other replicas and the logs again. A repair takes up to 4 MiB more memory.

**Tests.** replicas: `a_zone_with_a_damaged_dictionary_is_recovered_with_everything_if_its_log_has_the_terms`, `a_recovery_mends_the_dictionaries_of_two_replicas_from_each_other`.
recover: `dictionaries_that_are_damaged_in_different_places_are_mended_from_each_other`. store: `lost_pages_of_a_dictionary_are_patched_exactly_or_not_at_all`, `lost_hashes_are_not_guessed_if_a_term_has_two_ids`.

**Attempts to break it.** With several files damaged at random on every node, no term was ever wrong. Runs that had lost their roots were given up [too soon](recovery-and-whole-files.md).

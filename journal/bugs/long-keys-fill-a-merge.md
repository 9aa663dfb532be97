# A new bug: a sort on long keys gets a 422 when its runs are merged

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** Nodes of 128 MiB refused to sort 100 rows by keys of 1 MB: "merging sorted rows needs more than 15703470 bytes". Only a single huge row or group may be refused (P49).

**Cause.** Sixteen sorted runs were merged at a time, and at the end all that were left. A merge holds a whole row of each, however long its key.

**Fix.** Only as many runs are merged at once as fit in a quarter of the queries' pool, by the longest piece so far, and two at least (`Runs::fan_in` in `crates/exec/src/operator/sort.rs`).

**Cost.** Such a sort writes its rows more often. Short keys are merged as before.

**Test.** turns (node): `sorted_runs_with_long_keys_are_merged_a_few_at_a_time`, which gets that 422 without the fix.

**Attempts to break it.** Its author tried faults on simulated nodes. Somebody else sorted 3,000 rows, of which 60 had keys of 1 MB, on a real node of 128 MiB: once descending, and once with ties that a second key broke.
Both were exact. By reading, the further passes do not add up against `spill_bytes_max`, which counts only what is held.

# A dictionary run that was lost together with the list of its ids was not written again

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** A run had [so many gaps in its ids](lost-dictionary-runs-with-many-gaps.md) that it had a list of them. A replica lost both files. Some of the gaps had terms in other runs, and no other replica was whole.
`hexad recover` then did not use that replica, although every term was at hand.

**Cause.** A run was described by its ids. Loads can leave any pattern of those, so the description had no bound, and could not be in the manifest.

**Fix.** A run is now described by its commits. Terms reach every replica in the same order, and only neighbouring runs are merged, so a run is one unbroken stretch of that order.

- Each term records the commit that added it, in the block that has its text. So whoever has a copy of a term also knows whose it is.
- The inventory is the two ends of the stretch and a digest of each id with its text and commit (`crates/store/src/file/inventory.rs`). An end is a commit and a key, since a load brings several files in one commit.
- A store that is split, rolled back or put together from a replica that is ahead leaves out the terms of later commits. It used to keep them, and would then have had some twice.
- The commits also say which of a term's two ids counts.

A recovery takes the terms of that stretch from all that is at hand, and the digest judges the result as before. Nothing is guessed any more, so a run is refused only if one of its terms is nowhere.
The ranges, the lists of ids and the six guesses are deleted. The shard's parent and halves, and the staged files of loads, now count as sources too. A store without a manifest still does not, since nothing says of which history it is.

**What was weighed and not built.**

- Never writing a run with more gaps than an inventory lists only turns gaps into runs, which take more memory.
- A sketch for set reconciliation has to be as large as the difference, which is whole loads.
- One digest over the whole dictionary settles runs that are interleaved with each other, but not the terms of a load that only a replica ahead has.
- Leaving out the ids that the log shows an open load to have reserved fails once the log is trimmed.
- Extra terms of the same history would do no harm. But no digest proves that a set *includes* another, and proving it from the quads needs every shard on one machine.

**Cost.** The formats change: the store's to 4, the folder's to 11 and the handshake's to 7. Older folders are refused and left as they are, and backups restore as before.
A block of one load's terms takes about 5 bytes more. A term in a block of many commits takes the bits to tell those apart, and a term in a memtable takes 8 bytes more. Look-ups do not read the commits. The effect on speed has not been measured.
In return the manifest no longer grows with loads: in the case below it had 608 bytes, where it had 114,634.

**Tests.** store: `the_terms_of_a_load_that_was_open_are_left_out_however_many_later_ones_were_aborted` now has the case that was expected to fail.
`a_repair_is_refused_only_if_some_term_is_nowhere` loses runs of three replicas and terms of the log in 150 random histories, and demands an exact dictionary if every term is somewhere, and a refusal if not.
`lost_runs_are_written_again_after_a_store_was_made_from_one_that_is_ahead` fails if later terms are kept. replicas: `the_lost_terms_of_halves_are_taken_from_their_parent` and `a_lost_run_is_written_again_from_the_staged_file_of_its_load`, each of which fails without its source.

On real processes, one load stayed open while 20 were aborted between writes of 5,000 triples. Zone a stopped, and lost every run and list of its dictionary. Another replica got the open load's term, lost its newest run, and had damage in all others.
bfb194b refused the recovery. With the fix, the dump was the same as before.

**Attempts to break it.** [Random histories on real processes](recovery-and-a-lost-side.md) gave no wrong dictionary. Folders of bfb194b were refused by `cluster up` and by `recover`, also with `--report`, `--roll-back` and `--undo`, and no byte of them changed.
Their backup was restored exactly. A loader of either version was refused by a cluster of the other, and loaded nothing. Memory was checked by reading only: a cut holds one bucket's later keys, and a rebuild 128 MiB of logged terms and one bucket's hashes.

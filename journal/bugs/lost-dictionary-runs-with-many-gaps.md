# A lost dictionary run with very many gaps in its ids was not written again

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

The lists that are described here are gone. A run is now [known by its commits](lost-dictionary-run-and-its-list.md), and gaps no longer matter.

**How it showed.** A load reserved ids and stayed open while 31 later ones were aborted. A replica stopped, and another went on, got the load's terms and merged them with the rest. The first then lost that run of its dictionary, and the second lost
some other part, so that neither was whole. `hexad recover` did not use the first replica, although every term was at hand. It was seen only in tests that were made for it.

**Cause.** A run's [inventory](lost-dictionary-runs-and-unused-ids.md) lists at most 31 gaps for a bucket and kind, and fewer if all its gaps would take over 32 KiB and a byte for every 16 terms. That is only a few, if loads have terms in every bucket: with 20,000 terms in each load and between them, four were listed and six were not.
Older gaps are listed as if the run had those ids. If they got terms in another run, the recovery gathered too many, and the digest did not match.

**Why no digest can do it.** The digest can judge a set of terms, but cannot find it among its subsets. Nor can any summary of a fixed size prove that a set *includes* the run. Given all ids but one, it would have to say whether the run had that one,
so it would hold a bit for every id, and loads that overlap can leave any pattern. Sharing the gaps within a store does not help with an open load's. So the exact list has to be kept, and only the disk has room for it.

**Fix.** A run whose inventory spans ids that it lacks has a file beside it, `<number>.ids`, with its exact ranges (`crates/store/src/id_list.rs`). It is written and read as a stream, and is synced before a manifest lists the run.
A recovery leaves out the ids that it does not list. The inventory's digest still decides, so a wrong list can only cause a refusal.

The file is no part of the store's state. It is not copied, and a failure to write it is only logged. One that is missing or damaged is written again from its run when the store is opened for writing, and by the scrub.

**What was still refused.** A run that was [lost together with its list](lost-dictionary-run-and-its-list.md).

**Cost.** No format changes, and most runs have no list. For one that has, the terms are read once more and a file is synced, which delays that flush, merge, adoption or first opening. That takes 512 KiB of the background pool. The time has not been measured.

**Tests.** store: `the_terms_of_a_load_that_was_open_are_left_out_however_many_later_ones_were_aborted`, which was expected to fail before, `lost_runs_are_written_again_however_the_ids_of_loads_are_interleaved`, with up to 300,000 terms,
`a_scrub_writes_a_missing_or_damaged_list_of_ids_again` and `a_wrong_list_of_ids_or_a_missing_term_is_not_accepted`. All four fail if no list is written.

On real processes, 18 loads of 150,000 triples raced six at a time, and a third were killed. Two recoveries from lost runs gave the exact graph. But no run had needed a list at the end, so only the store's tests have used one.

**Attempts to break it.** In 780 simulated runs, with some terms of 70 KB, a store with lists adopted and merged while the power was cut at one write after another, or its disk filled, or its lists were cut short on a full disk. It always opened and passed a scrub, no list outlived its run, and all its runs could then be lost and written again.
Copies, splits, a recovery's staging and the use of memory were only read. They showed no harm, but a scrub that mends a list just as its run is merged away can leave that file until the store is next opened.

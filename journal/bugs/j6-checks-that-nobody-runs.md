# J6: checks that nobody ran

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Two patterns of tests/tests/simulation/plant-bugs.sh no longer matched the source, and CI ran neither that script nor crates/checker/old-seeds.sh.

**Fix.** The patterns are mended, and CI runs `plant-bugs.sh --patterns`, which fails if one stops matching. That takes seconds.

**All thirteen bugs are caught** at a8c96f9. To save twelve builds, they were planted in one copy, each behind a switch. The script's own edits were type-checked, all together.
Seeds ran from 0 in batches of 20, until one failed. With no bug switched on, that build passes a catching seed of each.

| planted bug | first batch that catches it | failures in it |
| --- | --- | --- |
| `keep_a_replaced_graph` | 0..20 | 14 |
| `stop_at_a_damaged_entry` | 0..20, in two tests | 11 |
| `read_before_catching_up` | 0..20 | 11 |
| `accept_a_stale_report` | 0..20 | 8 |
| `count_a_replaced_process` | 0..20, in two tests | 6 |
| `acknowledge_before_sync` | 0..20 | 3 |
| `no_attempt_check` | 0..20 | 2 |
| `failed_read_cuts_the_log` | 0..20 | 1 |
| `vote_on_restart` | 0..20 | 1 |
| `unknown_format_cuts_the_log` | 20..40 | 1 |
| `found_on_an_empty_folder` | 20..40 | 1 |
| `replay_a_deposed_leader` | 100..120 | 1 |
| `trust_empty_folders` | 280..300, in two tests | 1 |

The last was caught by luck, and beyond the seeds that CI runs. The operator unmounts disks, but makes no voter lag first. So it has a run of its own now,
`voters_that_lagged_wait_for_the_unmounted_disks_of_the_others`, in which all of seeds 0..40 catch it.

**What CI does not do.** It does not build the planted bugs. Of the old seeds it runs only 5008, since the others would take it over 40 minutes; docs/promise-list.md has their latest verdicts.

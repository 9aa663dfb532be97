# The audit lost records (AC11, AC12, AC5, AC17, KN21)

**Found by** the independent test of access and the audit. The single copy was known.

| how it showed | cause | fix |
| --- | --- | --- |
| A date a year ahead, for 12 s, removed all files but the newest. | Files were removed by the node's clock. | A file's age is its node's running time since it last changed. No date is asked. |
| With syncs of 100 ms and long records, 2 of 30 committed inserts had no record. | A record was dropped once 1 MiB waited. | None is dropped. New requests wait for a backlog before they begin. |
| A tag that was deleted on a full volume had no record. | A batch that failed was thrown away. | It waits in memory for the next try. The voters are told, so a crash meanwhile shows as a gap. Beyond 4 MiB, a mark counts the administrative requests that found no room. |
| A clean stop lost 798 of 1,000 refusals. | Nothing wrote the counts. `cluster down` sends SIGINT, which did not even drain. | Both signals end the open requests, record them and the counts, and mark the stop. |
| A lost disk lost its records. | There was one copy. | Each file is copied to a second zone, and copied again after a loss or a retirement. |

[The design](../audit-kept-like-data.md) has the options and the costs.

**Tests.** `tests/tests/audit/keeping.rs`, each of whose tests fails on 14e1b461, and `crates/server/src/audit/simulation.rs`.

## What the independent test of this fix found

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a start with a slow clock, `--since` left records out (AU1). | The new file's name was earlier than the last one's records. | A name is later than every line before it. | `a_start_with_an_early_date_hides_no_record_from_a_list_of_recent_ones` |
| A damaged file stayed so, and a later lost disk lost 16 of 40 records (AU2). | Copies were compared only by their lengths. | Each node reads its files at 10 MB a second, between twice a minute and daily, and takes damaged lines from the other copy. | `a_file_and_its_copy_that_are_damaged_in_different_places_mend_each_other` |
| Retiring a node together with its keeper took both copies, if they were stopped at once. That was a lead of the test. | A node counted as a home until it was gone. | One that is leaving is no home, and the command waits until it has given its files to one. | `a_node_and_its_keeper_that_are_retired_together_hand_the_records_over` |
| An emptied oldest file passed for one that had expired (AU6). | An empty file was not reported. | It is, and the next file says what it had. | `damage_without_a_copy_fails_the_list_of_its_time_and_of_no_later_one` |
| After a start with a fast clock, a lost disk got no remark (AU7). | Each file with a later name than the newest was taken to have been begun during the listing. | Only those that follow the newest are. A start also asks the voters for the time before it names its file. | `files_that_were_named_by_a_late_date_hide_no_gap` |
| `--query` failed at a node of 0.3.0 (AU4). | The text was always posted. | A short one goes in the URL, as before. | its script; no test in the repository |

A second independent test found that mending could overwrite sound records (LT6). If a file was cut short while its node wrote to it, later lines landed at other offsets than in its copy. The node now begins a new file, and the old one is mended. The test is `a_file_that_is_cut_short_while_it_is_written_loses_nothing`.

# A2: Six voters start without the one that holds the last copy of a write

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Three of a write's four voters came back as older copies, and the fourth stayed down. After 4 s the cluster answered without the write, and used its commit number again.

**The cause.** A survey was content with five answers of six, on the assumption that at most two disks are old. Nothing can check that.

**The fix.** That case is gone (`voter/quorum.rs`). A restarted voter needs an answer from every voter, or from a majority that is admitted. If the newest log gives a node a vote and that is not yet applied, that node
must answer too, as a member. The 503 names the missing machines and the ways on. A voter whose first floor does not come from an admitted majority skips up to 2^32 terms, so two histories never share one.

**The cost.** Availability: a start of the whole cluster waits for every voter, and a voter of six that restarts while a zone is down waits, and the log with it. The
folder's format is now 8 and the handshake's 4. A folder of format 7 is refused and left as it is.

**The tests.** log: `voters_wait_for_the_one_whose_commits_they_would_go_on_without`, `voters_wait_for_a_node_that_was_being_given_a_vote_but_not_for_its_log`. Without the fix the cluster answers, and the test fails. Its reproduction script showed the bug on `3cbfda1`, and holds with the fix.

**Tests that were replaced.** These demanded that the cluster go on. Each keeps its faults, seeds and workload, and now demands that every request be refused with the missing machine's name, and that every write be there once it is back.

| was | is | how long it must refuse |
| --- | --- | --- |
| log: `six_voters_start_without_one_while_a_zone_is_old_or_empty` | `six_voters_wait_for_one_while_a_zone_is_old_or_empty` | 60 s, the time that it had to go on |
| log: `of_six_voters_one_can_restart_empty_while_a_zone_is_down` | `of_six_voters_one_that_restarts_waits_for_a_zone_that_is_down_but_not_for_one_voter` | 10 s, the same |
| log: `a_voter_whose_commits_the_others_went_on_without_stops_and_keeps_them` | `voters_wait_for_the_one_whose_commits_they_would_go_on_without`; the old checks stay, with all four holders old | 60 s, the same |
| repair: `the_default_cluster_restarts_without_one_machine_while_a_zone_is_old_or_empty` | `the_default_cluster_waits_for_one_machine_while_a_zone_is_old_or_empty` | three requests, of about 4 s each |
| simulation: `a_cluster_starts_cold_without_one_voter` | `a_cluster_that_starts_cold_without_one_voter_waits_for_it` | four requests, of about 4 s each |
| checker: `cold-start`, `restart-in-outage` | the same names | 12 s |

The last three refuse for less long than they were allowed for going on (one and a half to three minutes), which CI could not afford. The old code went on after 4 s, and no timer is left in a survey.

**Attempts to break it.** With real processes: the last holder frozen instead of dead, and a second restart of another voter during the wait. The cluster refused until it woke, and then had the write.

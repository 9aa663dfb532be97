# J81: a voter's late removal, going back during an upgrade, and the forecast of spills

Found by: reading the journal.

## A voter's removal that was given up may commit later

Status: not reproduced.

replicas: `a_returning_voter_is_not_ready_while_its_removal_may_yet_commit` starves the followers' disks for 16 s, from each of fourteen moments around the removal, and brings the voter back meanwhile. It never was ready and then lost its vote.
The likely reason is that a lease needs a quorum's confirmation, from followers that got the removal first. That is no proof.

[A patch](../variants/lease-waits-for-a-late-removal.patch) has the leader commit an entry before it grants such a voter a lease. It was left out, since no test fails without it.

## A node that goes back during `hexad cluster upgrade`

Status: no bug, by reasoning alone. The node stops, says why, and loses nothing. That is also what it must do if it goes back a moment after the commit, and an operator cannot know which came first while the command runs.

## A forecast refuses a sort that fits

Status: reproduced, and open.

**How it shows.** 20,000 rows are sorted, of which 1,000 have keys of a kilobyte, with 4 MiB to spill. If those come last in the scan the query is answered. If they come first it gets a 422, "on course to spill".

**Why it stays.** Until its refusal this query spills byte for byte what one does whose keys are all long. `a_spill_that_fits_is_not_refused_for_how_it_begins` requires that one to be refused early. So no forecast can serve both.
The only fix is to refuse nothing early for a query that is alone, which [took 22 s in place of 2](../hogs.md#refusing-early). It was not made.

**Test.** tests/known_bugs/J81-longest-sort-keys-come-first.py, which is expected to fail.

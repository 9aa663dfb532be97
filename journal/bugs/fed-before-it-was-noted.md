# The log could go on without an entry that a replica had applied

Status: fixed

Found by: reading d102b966, which let a voter [answer for an entry before it had noted it](../syncs-in-sequence.md#one-note-for-entries-and-their-commit).

**How it showed.** A write is committed and fed to the replicas. Before any voter has noted that, the power fails, and the last frame is damaged on each holder, or the holder's disk is lost.
The damage then looks like a torn write. The log went on, and gave the entry's number to another, while a replica held the first. No acknowledged write was lost, but that replica had another history.

**Cause.** The argument for that change said that a member which has applied the entry keeps the log from going on. A cold start does ask the members. But it does not wait for one that is retiring or has been given up, and those are still fed.
Nor does an answer cover a batch that is still on its way to the member.

An absent leader alone is no such case. A restarted voter needs every voter or an admitted majority, and that has a holder.

**Fix.** A voter notes its entries before it answers, as in 7c73128f. [The old way](../variants/entries-noted-with-their-commit.patch) is kept.

| option | why not |
| --- | --- |
| Put the note off only while every member is waited for. | It leaves the batch on its way, and a layout that changes in the same round. |
| Feed only what the source has noted as committed. | That disk may be the one that is lost. |
| Feed only what a majority has noted. | This is sound for replicas, but takes a further message to each voter in every round. Layouts spread apart from feeds, so an election would gain nothing. |

**Cost.** Two syncs for each round: a lone write waits for five, and an election for seven.

With the fix, `a_leader_stays_when_every_disk_is_as_slow_as_its_own` failed, as it then did with 3 of 20 seeds. Ten seconds among slow disks have few syncs, so a follower could pass for prompt by luck.
One that the leader has seen slow now needs thirty.

**The other syncs that went with d102b966** were read again for the same mistake, which is to act on something that no disk yet vouches for.

- A candidate asks for votes before its ballot is durable. It counts none until then. After a crash its survey gives it the voters' term, in which it does not vote again.
- A new leader's first two entries go together. Both are synced and noted before they commit.
- A query waits only for the note of the snapshot that it shows. Every confirmed round raises that number before it returns.

**Test.** log: `the_log_does_not_go_on_without_an_entry_that_a_member_was_fed`, which fails without the fix, and `the_log_waits_for_an_absent_leader_that_has_the_last_sound_copy_of_it`, which passes either way.

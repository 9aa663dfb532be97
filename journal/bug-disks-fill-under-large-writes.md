# L5: if the voters' disks fill under large writes, the loss of the leader still stops reads

Status: tried

**How it showed.** Something else filled three disks under eight writers of 800 KB each, and the leader's zone was killed. In one run of two, queries got a 503 that named the full disks, until there was room. No write is lost, and no answer is wrong.

**Cause.** A voter [holds 2 to 4 MiB in advance](bug-l5-election-on-full-disks.md). It takes entries from the leader before it knows whether they fit, and what it has taken must be synced before its vote, or a new leader's first entry.

**What was considered.** None of these was built.

- A voter could drop entries for which it has no room. But one that did take them must win the election, and needs the others to take them too before it can commit an entry of its own.
- A larger reserve only moves the limit. While two voters have room they go on committing, so the third can lack any number of entries when the second disk fills.
- A new leader could answer reads at the last commit that a majority has noted, before it has committed an entry of its own. That departs from Raft's rule for reads, on which every snapshot rests.

**Test.** log: `voters_whose_disks_fill_under_large_writes_elect_another_leader`, which is expected to fail.

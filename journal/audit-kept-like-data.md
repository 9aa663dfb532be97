# The audit's records are kept like data

**The problem.** The records had one copy, no numbers and no checksums, and were removed by one node's clock. So [they could be lost](bugs/AC11-audit-loses-records.md), and [the list could not tell](bugs/AC4-audit-hides-its-gaps.md).
This replaces what [the first design](audit.md) says of records that leave.

| question | chosen | why not otherwise |
| --- | --- | --- |
| Where the second copy is | On a node of another zone, as a prefix of the same file. It is sent at most five times a second, and no answer waits. | In the commit log each read would be a write, and reads would stop with writes. To wait for the copy would add a round trip between zones and a second sync to each read, and a lone zone could not read. |
| Which node | The first that answers, in an order that all compute from the members. Every 30 s each holder fills the gaps of a file's two homes. | A field of the layout would need a commit for each change, and would be rolled back with a recovery. |
| What names a line | Its file and its number there. Each process begins a file. | One count for each node is given twice by a node that starts on an old copy of its folder. |
| What shows the end of a file | The next file's first line, the running node, or the mark of a stop | A doubt after every restart would teach readers to ignore the doubts. |
| What shows a whole missing file | The voters, whom each start is told | The log would forget the starts of a recovery that is undone, which is the case that matters. Telling every node takes a million messages at a thousand nodes. |
| When a file goes | After `audit_keep` of its holder's running time | The voters' median is one clock on one machine or with one voter, and of two voters that answer it is the later one. It also cannot mend a date that was wrong when the record was made. |
| A record's date | The node's clock, unless most voters agree on a time over 2 s from it | The voters' time is late by a message's delay, which would disorder the records of different nodes. |
| How two copies become one list | Each page says which numbers it has found sound, and the command drops a record whose number an earlier page has covered. | Merging by time fails when a clock steps back, and a set of all the records grows with the list. |
| A damaged key | A record names its key by a hash of that. A node that lacks the key does not vouch for the line under `--query`. | A checksum on the key would find the damage, but not say which records it concerns. |
| Old builds | The numbers and checksums are further fields, and the marks are lines that 0.3.0 passes over. Only the messages wait for format 18. | Records would have no checksums until the upgrade. |

**What the tests found.** In the simulation, 1 of 40 seeds had a list that lacked a line after nothing but passing faults. The first oracle forbade that. It now allows it only for a node whose disk has failed or stalled, since such a disk may really lose the record of a request that got no answer.
Reading found that a start with an early date named its file before the last one's records, so that `--since` passed over those. A name is now later than every line before it.

## What it costs

- Twice the disk for records, and about 55 bytes more for each, which makes 287 for a short query.
- A keeper makes up to five syncs a second for each busy node that it keeps. A line was on the second disk after 200 ms, and after 204 ms at worst, in 40 tries just after an earlier sending.
- The CPU is within the noise of a busy machine. These are the µs that three nodes spent on an `ASK` of an absent graph, in four alternating turns of 3,200 on three cores. The old build had the profile `quick` and the new one `dev`, so compare each only with itself.

| build | audit | one client | sixteen |
| --- | --- | --- | --- |
| 14e1b461 | off | 296, 295, 275, 297 | 221, 199, 266, 239 |
| | on | 773, 776, 740, 769 | 257, 293, 344, 323 |
| new | off | 433, 465, 474, 433 | 248, 253, 355, 299 |
| | on, in format 17 and so without copies | 989, 934, 881, 1018 | 357, 385, 441, 367 |
| | on | 960, 987, 888, 957 | 400, 376, 412, 370 |

  An earlier run of the last two rows gave the copies 8 to 19% more for one client, and between 6% less and 10% more for sixteen.

- `hexad audit` reads both copies, so it reads twice as much. It listed 25,700 records in 0.55 s.
- A file outlasts `audit_keep` by the time for which its node was stopped. Files of 0.3.0 count from the first start of this version.
- `hexad cluster down` waits for one sync, and up to a second for the copy.

## What is left

- The records of a disk's last moment are on no other. The list then says from when to when it may lack them.
- An image of a running node's disk, put back after a crash, looks like that crash. If the node had written more and copied none of it, nothing anywhere shows that. Only a copy before each answer would.
- A single node whose newest file loses whole lines while it is stopped cannot know. With a second node, the copy has them.
- A write that commits in the moment before its node crashes gets no answer, and may have no record. A record before each write would close that, for a second sync and a second record. It was not built, since the list of commits has that write with its author.
- With only one clock, a wrong date stays in its record, and `--since` goes by it.

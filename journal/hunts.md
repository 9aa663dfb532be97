# Hunting each area until nothing is found

**Problem.** The store held its promises under crashes, pauses and cuts, and still lost writes in a dozen ways when it was used as
an operator or a curator would use it. Our own tests go only where we thought of going. So after those bugs were fixed, each area
was attacked by a reader who had written none of it, from the code and the public documents, on the running binary. That
reader mended what was found, and a new one then began afresh. An area is done when a pass finds nothing that loses data or gives a wrong answer.

Each cell gives the findings that **lose data / give a wrong answer / are of another kind**, such as a node over its memory budget, or an open door.
A pass took 15 to 35 minutes, so a zero is modest evidence.

| area | pass 1 | pass 2 | pass 3 | pass 4 | done |
| --- | --- | --- | --- | --- | --- |
| updates | 1 / 1 / 5 | 0 / 0 / 4 | | | yes |
| expressions | 0 / 3 / 4 | 0 / 1 / 0 | 0 / 0 / 1 | | yes |
| input and output formats | 1 / 3 / 2 | 1 / 4 / 2 | 0 / 3 / 2 | 0 / 0 / 2 | yes, until more were added |
| backups | 0 / 1 / 2 | 2 / 0 / 4 | 0 / 0 / 2 | | yes |
| access control | 0 / 0 / 7 | 0 / 0 / 5 | | | yes, though both passes found open doors |
| `EXISTS`, subqueries and `SERVICE` | 1 / 1 / 1 | 0 / 3 / 2 | 0 / 1 / 1 | 0 / 1 / 0 | **no** |
| membership and recovery | 3 / 2 / 3 | 3 / 0 / 1 | 2 / 0 / 2 | | **no** |
| the [scheduler](scheduler.md) | 0 / 0 / 2 | | | | yes |

Three areas were hunted further. The formats were opened again because JSON-LD, lenient reading and a Turtle reader of our own were added.

| area | later passes, in order | done |
| --- | --- | --- |
| `EXISTS`, subqueries and `SERVICE` | 0 / 4 / 3; 0 / 2 / 3; 0 / 2 / 1; 0 / 1 / 1; 0 / 1 / 1 | **no** |
| membership and recovery, with [incarnations](incarnations.md) | 2 / 0 / 1; 1 / 1 / 3; 1 / 0 / 1; 1 / 0 / 1 | **no** |
| the new input formats and loads | 2 / 5 / 3; 1 / 5 / 2; 0 / 10 / 2 | **no** |

All ten of those wrong results among subqueries involved `SERVICE`. About 200,000 random queries found none without it. All five losses in membership involved `hexad cluster resume`.
So `resume` is now the mechanism to replace. The last loss, [a resumption that is cut short](../docs/promises.md#the-faults), is **not mended**.
The wrong results among formats were all in `--lenient` for Turtle and in the JSON-LD library, and their number is not falling. They were mended or refused one case at a time, and a garbled `PREFIX` is still misread, which suggests that both need another design.

## What the counts say

**Six of the seven wrong results among subqueries were in `SERVICE`,** and most have one cause: bindings are sent in batches, so whatever
should happen once (a `LIMIT`, `NOW()`, the naming of a blank node) happened once for each batch. Such patterns now go in one request.

**Membership is not converging, and the cause is one design.** Most of its findings are a process or a folder that was left
behind, and later counts as a voter again: after `hexad cluster resume`, after a recovery, or after its node was replaced.
Each fix has added a case. A voter is known by its node's number, and we expect that it must be known by its *folder* instead, as in
Kafka's directory ids: an emptied node would then be a new voter, which only the log can admit. (That guess was [not quite right](incarnations.md#the-options): a copy of a folder has the same id.)

**The third pass** found four things, and none needed a damaged disk.

1. *Loses writes.* Of six nodes, freeze 3, 4 and 5, resume without them, and write. Kill 1, 2 and 6, empty 6, wake the three, and start 6.
   Four of the former six voters served a second history. They now wait, and the command [makes the operator vouch](incarnations.md#hexad-cluster-resume-where-no-design-helps) for the relatives that no design can tell apart.
2. *Loses writes; mended by [incarnations](incarnations.md).* Of three nodes, freeze node 1, start it at a new address with an empty folder, and wake the old process. Both count as voter 1.
3. *Mended.* Two resumes that shared an emptied node made every node set its log aside.
4. *Mended.* A resume through a retired node that still runs ends with a closed connection.

**883b932 fences off the old process of the second,** for every peer that has seen the new one register, and kept all the writes in that case. It was taken out again because two
fault tests then failed. Its longer handshake seems only to have shifted their schedules, so we take both for defects that the code has without it, and that must be mended first.

- `a_recovery_from_one_zone_…`, seeds 17 and 125. In seed 17 no write is taken for 90 s after a recovery: writes wait for a second zone to vote, and a node gets no vote
  until all its replicas are copied. That grows with the data. Votes should not wait for copies. In seed 125 a recovery from sound folders is refused, probably for the reason below.
- `at_three_times_its_capacity_…` refused three look-ups beside 2,571 chains, and allows none.

The simulation also found that [a zone whose shards share no commit](simulation.md) could not be recovered alone, though its disks were sound. That and the votes
are [mended](lagging-zones.md).

The limits that [the promises](../docs/promises.md) state were not counted, though several of them lose writes too.

## Reviews of changed tests

Changes to fault tests were read by somebody who had not made them. That was worth as much as the hunts: **eight changes had made a test
looser,** in each case after it had failed. They were the fuzzer's reference for quotients, the parser's stack test, the recovery simulation (twice),
the cold starts, the test of full disks, the operator's restarts, and the test of overload. Making them strict again found real bugs behind two: full disks on
followers gave a 504, and [a waiting query was charged for watching its peer](scheduler.md#where-we-were-wrong).

A second review read every change to a fault test from 5773126 to 67f177a. Four had made a test looser. None of the four hid a further bug in the system, although the first hid a known one.

| change | as strict? | what was done |
| --- | --- | --- |
| The cold starts pass `--confirm-stopped`, after seed 202786 failed | No. One of three voters is not half, so the flag only excused a lost vote. | The flag is out again, and [the cause is mended](voter-leases.md). |
| `staged_files_do_not_wait…` with six voters has a laggard without a vote, after it failed | No. It dropped the case of a voter. | Both tests run with a voter too. See below. |
| The judge of recoveries does not count commit 0, after seed 100355 failed | Not quite. It must ignore the empty store that can always be made, but it also ignored real ones. | Sound stores that cover all the data at commit 0 again forbid a refusal. Seeds 100000..101200 pass. |
| The model of the placement changes votes only when no replica moves | No. The controller does both on the same observations. | The model does so too. |
| Two tests no longer assert that a term is skipped, and one of them is deleted | Yes. That was the old mechanism. The scripted tests deliver the forgotten vote and acknowledgement themselves, each with a control, and other tests restart without the leader. | |
| Tests that resume half of the voters pass `--confirm-stopped` | Yes. They first require a refusal without it, and then the same outcome as before. | |
| The simulated operator and the checker pass it | Yes. It skips no other check, and the missing machines are really off. | |
| The simulated disk does not reuse folder ids after a restore | Yes. No real disk has two folders that are one. | |
| The recovery simulation excuses no refusal for damage alone, and requires every commit that can be reached | Stricter. | |
| Runs with six voters, replaced processes, damage to the last entry, and renamed types | They add cases, or change nothing. | |

The test of staged files failed with a voter because its premise was false. A voter whose disk fails gets its feed from a peer, a second or two late. So the write at which it was meant to stop
came in one batch with the load, which it then rightly adopted, although every other voter had trimmed its log. The test now waits until the laggard has been sent that write. Its assertions are the same.

A third review read the three judges that 9999fd8 changed, and replayed their seeds on e5fb20b.

| change | as strict? | what was done |
| --- | --- | --- |
| A shard that has left the surviving zone counts up to where it left (502603, 506298, 508730) | Not quite. The old judge did demand commits that the zone never held. But the new one lowered its demand for any zone that lacked a shard, and asked for no warning. | It does so only in a zone that the operator has drained, and a plan that stops short of the old demand must need `--roll-back`. All three plans did, so no write was lost in silence. |
| A deposed leader's last entries decide which release is required (509777) | Yes. The graph was exactly load 6, acknowledged as commit 493, which the survivor held after commit 472 in an overruled term. One release is still required. | The manual now says that such entries can bring in an aborted load. |
| A refusal is accepted where only a blank store lies beside a damaged one (502535, 503069, 507494, 507819, 509673) | No. It cancelled nearly all of the second review's rule about commit 0. | The rule is back, and the new check on the undamaged folders stays. Seeds 0..300 pass. |

**The five seeds of the last row are not mended,** and the restored judge rejects their refusals. In four of them the blank store is the target of an unfinished copy. The refusal costs no write, since the only
state left is the empty one, but the planner does not offer that state.

**Seed 502603 still failed with the new judge, and the system was at fault.** Node 7 had been drained and removed, and still held its zone's newest replica of a shard, at commit 75. The planner used only the stores of nodes
that some surviving layout names. So it offered commit 60, and `--roll-back` gave up acknowledged writes that the folders held. It now uses a former member's stores too, and makes that node a member again.
With that change on e5fb20b, the seed recovers commit 75 and passes. No scripted test pins this case yet.

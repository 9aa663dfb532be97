# J6: every disk that had a write is old, or was declared lost

**Found by** the developers, who argued that no fix is possible. Another has checked that, by reading. [The reuse of numbers](J6-old-disks-give-numbers-again.md) is fixed.

**The write cannot be saved,** since no disk has it.

**Nor can its loss always be reported.** Take two runs that are alike until the disks are copied. In one the power then fails. In the other a write is acknowledged, and the copies are put back.
At the next start every node reads the same bytes and gets the same answers. The clock does not help, since an outage can last as long. So both starts do the same, and the first must go on.
A disk that is declared lost is empty in both runs.

**The argument ends where anything outlives the copies.** Each such witness is used:

| witness | what happens |
| --- | --- |
| One voter or replica with a newer disk | [A cold start waits for every member](b3-old-disks-of-former-voters.md), and [an empty one needs the operator's word](J1-one-unmounted-member.md). |
| A member that only showed the write | [It has noted the commit](J7-members-forget-what-they-showed.md). That file says when it has not. |
| A client that holds the commit's number | That number names nothing, so `at=` fails. |

A witness outside the machines, such as a counter in a bucket, would report the rest. Every write would wait for it, and the cluster would depend on another service.

**Test.** J8's test that is expected to fail is such a pair of runs.

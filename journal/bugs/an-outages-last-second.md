# The last second of an outage's backlog kept new queries waiting

Status: fixed

Found by: CI, on fb722b63.

**How it showed.** In node's overload.rs, `the_backlog_of_an_outage_is_soon_answered_or_refused_and_does_not_keep_new_queries_waiting` failed: a new query took 1.005 s, and 1.32 s on e116cd50.
There its scenario broke a limit under seven of the seeds 0 to 7. New queries took up to 2.4 s, and the sooner the log was back, the longer.
We suspected the changes to the log's client and to the handshake. Both causes are in older code, so we take it that other random draws brought them out. That was not bisected.

**Cause.** There were two.

1. Each query told an outage from an election by its own wait. So all that came in an outage's last 1.3 s took no turns, and started within half a second. In the test that is up to 1.7 s of work for the whole cluster.
2. Where turns kept the cores calm, nothing refused a backlog that was far too large for them. It waited out its backoff and 1.5 s more, and then started without turns, over 3 s after the outage. The first cause mostly hid this, by congesting the cores.

**Fix.** A query that was held up for over 350 ms is part of the backlog if meanwhile another at its node has waited out an outage.
And [the backlog](../../crates/scheduler/src/backlog.rs) is refused once the pace of the turns shows that the last in their queue would get none in time. A few slow queries do not cause that. Updates are treated as before.

| | slowest new query, s | end of the backlog, s |
| --- | --- | --- |
| before, 8 seeds | 0.49 to 2.38 | up to 3.5 |
| the newest are refused in a congestion, but take no turns | 0.45 to 1.66 | up to 2.1 |
| the same, from a delay of 50 ms | 0.32 to 1.34 | up to 3.6 |
| they take turns too | 0.05 to 1.55 | up to 4.2 |
| and all are refused once a turn comes 350 ms late, 12 seeds | 0.05 to 0.93 | up to 1.4 |
| **and only if the queue is over 1.5 s long,** 12 seeds, with the draws of 0553bbd1 | 0.04 to 0.85 | up to 1.0 |

The last but one refused a backlog at half load, in scheduling.rs. The last passes that test under 16 seeds of 16.

**Cost.** About nine tenths of the test's backlog get a 429, where six tenths did. Its clients send four thirds of what the cluster can serve.

**What is left.** A node that regains the log later than the others counts what it got meanwhile as backlog. Under two of twelve seeds of the last variant but one, 1 and 71 new queries were refused, we suppose for that reason. The last one is no different there.

**Tests.** The one above, unchanged, and `a_backlog_that_outruns_its_turns_is_soon_refused_with_its_newest_queries` in admission.rs.

# Overload that no single node can see

*This design has been replaced by [one scheduler](scheduler.md).*

The code is `gate.rs`. The machines were virtual, and vary in speed; each figure is
from one run.

## The problem

At 1,000 nodes, a frozen or cut-off machine [collapsed the cluster](exchange-at-scale.md#a-fault-still-collapses-it): 3,300 to 4,900
of 12,000 queries failed, for as long as the traffic lasted. The client sends a request again when it has waited half a
second. One stall made every answer late, lateness tripled the load, and the load kept every answer late.

Each node admitted queries by its own count. But each of 200 entry nodes saw three a second, while every wide query loads all 325
shards of a zone. Nobody was in a position to say no.

## The options

| | why not |
| --- | --- |
| Workers refuse tasks when their own delay is high. | A query has five stages on hundreds of nodes, so nearly every query would be refused by somebody, late, after most of its work. |
| Workers serve the oldest query first. | With 25 processes on 4 cores, the queue is the kernel's, and we do not order it. |
| The log's leader counts queries, since each asks it for a snapshot. | It cannot tell a lookup from a chain, and it is the last node that should get more work. |
| Answer a repeated request from the first one's run. | The copy began later, so it is owed a later snapshot. |
| **One queue for each zone's wide queries.** | chosen |

An attempt takes a place just before its first wide stage, from the first of its own replicas in that zone. It needs that node
anyway, so there is no election and no new way to fail. The queue also disarms the client's repeats, without knowing of them: a copy
stands half a second behind its original, and is withdrawn when the original is answered.

## A fixed lease was wrong

A place has to be taken back from a hog, or from a node that died. The first version (8bea391) did so after 500 ms. I had reasoned that
16 places then let in 32 queries a second at worst, which a zone of the large cluster can serve. But that makes the gate a fixed
*rate* just when it is needed, and a smaller zone serves about 22, reckoned from its highest rate. It collapsed as before. Now the lease is four times the
median of recent queries (e228477): when all are slow none loses its place, and a few hogs cannot move a median.

Nine 4-core machines with 25 nodes each and 450 million triples, offered 450 queries/s, where ten such machines serve about
170, for 15 s, with 50,000 triples/s to write:

| build | places | compound star, p50 and p99 | triples/s written | how queries failed |
| --- | --- | --- | --- | --- |
| fixed lease | no limit | 2,591 ms, 9.2 s | 10,600 | 892, nearly all by silence for 12 s |
| | 16 | 1,017 ms, 4.9 s | 16,600 | 1,647, mostly by 429 |
| | 8 | 455 ms, 2.2 s | 35,400 | 2,148 by 429 |
| median lease, and [cells](exchange-at-scale.md) | no limit | 1,224 ms, 6.6 s | 19,300 | 498, nearly all by silence for 12 s |
| | **8** | **83 ms, 283 ms** | **49,900** | 1,344 by 429 |
| | 4 | 43 ms, 107 ms | 50,200 | 1,356 by 429 |

    hexad bench --triples 450M --endpoint … --rate 450 --duration 15 --warm-up 3 --timeout 12

Without a limit fewer queries fail only because the run is short: the backlog is worked off after it. The number of places was set by
a one-line patch.

Four places were enough for 75 shards. For 325, eight held a zone to 170 queries/s with its cores 60% busy: every stage waits for its
slowest shard, so more queries must overlap. There is now a place for every 16 shards.

## What went with it

Earlier remedies for the collapse had become special cases in the choice of replicas: a large zone was left only after a second sign, and
suspicion was ignored if a sixth of a zone seemed down. There were also two records of peers to avoid, each with its own probe. With the gate,
and with cells making another zone cheap to reach, one ranking (`routes.rs`) and one record
(`health.rs`) serve every size.

The [independent check](independent-check.md) then found a 503 for a shard two of whose replicas were back. Replicas are tried in turn, seconds
apart, so "all three have failed" was never true of one moment. They are now all asked at once before the shard is given up.

A node slowed twentyfold used to stay in use, since it answers a ping within 40 ms. It is now noticed by coming last in stage after stage. It was
then cleared again at once: probes 25 ms apart fell into step with its 2 ms of running in every 40. Their gaps are now random.

Leaving a zone at its first failure went too far. With a frozen node in each of three zones, a query met all three in turn, and the p99 was 976 ms
against a limit of 320. A node is seldom cut off from its own zone, so that now gets a second chance (617960e); [three seeds](runs/stress.md#slow-shards)
then passed.

With all of this, and cells, and [the log's changes](silent-machines.md), [the same faults and seeds](runs/scale.md#faults) pass at 1,000 nodes. We did not
run them without the gate, so we do not know how much of that is its part.

## Patience after a false alarm: built, and removed

The independent check finds reads stopping for more than 2 s when a fault comes while the cores are saturated. Its logs were full of attempts
that had given up on a healthy node, as "silent for 140 ms". A ping that times out is never counted towards the usual time, so patience does not learn
from it. f6ccfcb listens on for a late answer, and then gives every peer 600 ms for a while. Seed 2003 of that check, one run each, side by side on
8 cores each, with other work on them at first:

| | failed attempts | faults that stopped reads for over 2 s | the longest |
| --- | --- | --- | --- |
| 617960e | 23,622 | 5 | 3.0 s |
| with f6ccfcb | 15,564 | 2 | 3.6 s |

It wastes less, but it does not keep the limit, and it makes a real failure slower to notice. f8b8392 removes it. Reads were taking seconds *before* those
faults, so the next thing to try was admission that keeps a backlog's queries from running. [That worked](backlog.md).

## Not done

Gates do not send work to a zone that has room. Near the highest rate the busiest machines were at 75 to 90% and others at 55%, so that
might give a tenth more. With 40 places in place of 20, one try at 500 queries/s failed where 20 had passed, on a store that had grown since.

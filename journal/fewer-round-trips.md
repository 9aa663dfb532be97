# Fewer round trips

**Problem.** On 39 real machines that were 82% idle, a typical query took 45 ms. It waited 20 for the network and 11 for its snapshot, and computed for 4.5. Loopback had hidden that.

## Counting

This kernel has no netem, so [`scripts/delayed`](../scripts/delayed) holds the nodes' packets in a TUN device. We captured an entry node's calls there, one query at a time, and counted their waves.
That was before these changes, on 32 shards with bands and 10 million triples, with mix seeds 1 to 3, no token and no writes.

| waves in sequence | short | medium | long |
| --- | --- | --- | --- |
| direct stages | 1.6 | 3.5 | 4.8 |
| stages through heads, which take two trips each | 0 | 0.1 | 1.2 |
| constants | 0.05 | 0.4 | 0.6 |
| counts, to choose where to start | 0.05 | 0.75 | 1.2 |
| text | 0.6 | 0.7 | 0.7 |
| **all** | **2.35** | **5.5** | **8.5** |

The snapshot hides behind the first wave only if the query has no token, and its guess is right. The main mix's chains had 3.5 to 4 stages through heads.
On 133 shards a query of the varied mix made 163 system calls, and 59 packets for 38 sends: each call ends with a bare acknowledgement.

## What changed

Each has [a test](../crates/node/tests/round_trips.rs) that counts trips by the simulation's clock, but for the first. The figures are that test's, with only that change turned off and on.

| change | trips |
| --- | --- |
| A query [starts while its token is checked](../crates/server/src/access.rs), if the node knows the token. No response leaves before the check has passed, and streams and `SERVICE` do not begin. | see below |
| After a wrong guess the first run starts no further stage, but ends its calls, so the second finds its text in the cache. An unlikely guess is now acted on too, for [a few tasks](../crates/exec/src/dispatch/stake.rs). | 2, 1 after the confirmation |
| A group with [one place to start](../crates/exec/src/planner/starts.rs) is not counted, though it has a `UNION` or a path. Its constant goes with the first call. | 3, 2 |
| With several places, their counts come with the constants' ids. | 5, 4 |
| A last task brings up to 32 KiB of text, by its shard's part of 1 MiB, and not 64 terms. | 4, 3 |
| The text of a long `VALUES` list is taken from the query. | 3, 2 |

A shard used to vouch for an id only as of its newest commit. Under writes that is often later than the snapshot, and the id was then fetched again. It now names the earliest commit that it can.

A wrong guess used to be dropped in mid-stage, which tells every shuffle relay. Between two stages it tells nobody.

## Measured

32 shards with bands, 10 million triples, tokens and three entry nodes, at 10 ms a round trip. The varied mix, with the new seed 7301, ran at 25/s for 14 s beside 10,000 written triples/s.
That is a fifth of a commit for each trip, and the main job has about twice that. Each is one run on a busy machine, and no checked answer was wrong. The later build also has all else that changed that day.

| geometric mean, ms | short | medium | long | messages for a query, with the writes' |
| --- | --- | --- | --- | --- |
| 7c73128f | 45 | 81 | 158 | 115 |
| 175d85a1, sent as forms, which still wait for their token | 43 | 67 | 137 | 120 |
| **175d85a1** | **32** | **54** | **124** | 119 |
| without writes: 7c73128f | 43 | 74 | 151 | 37 |
| 175d85a1 | 32 | 52 | 130 | 36 |

So the token's overlap alone saves one trip. That leaves about 3, 5 and 11, where the aims are 2, 4 and 9.

**A short query on six nodes became no cheaper:** 1.72 ms against 7c73128f's 1.61, side by side at 500/s. We did not find out which change costs that.

## What did not help

**Direct stages of up to 2 MiB** where there are heads, in place of 64 KiB. They gained on one machine, and not at the full size.
They also break the scenario `hops`, which lets 5% of a chain's bytes reach the entry node. So they were taken out again, until [waves](waves.md) made them pay.

| ms, before and after; one run each | gene to trials | evidence count | |
| --- | --- | --- | --- |
| 32 local shards, 10 ms a trip, geometric mean | 159, 110 | 187, 155 | 9% fewer messages |
| 399 machines, median | 229, 233 | 228, 212 | the p99 of all queries: 535, 552 |

**The CPU of a query has no hot spot.** For short queries on six nodes, and for the varied mix on 133, the largest function is `memmove`, with 4 to 6% from dozens of callers. The allocator has 8%, and no function of ours has 1%.

| a short query on six nodes, at 300/s, side by side on a busy machine | CPU, ms |
| --- | --- |
| as it is linked | 1.644 |
| the 9,500 sampled functions side by side, the densest first | 1.650 |
| and the binary's file in huge pages | 1.513 |
| or a private copy of it in huge pages | 1.724 |

We had guessed that cold translations of addresses were most of the cost, since even `pow` has 0.4% of it. They are not. The 8% needs a file that is not yet cached, on a file system with large folios, and was not kept.
A linker script that names the functions without their hashes took 58 s to link, and 29 MB in place of 10, since all instances of a generic function have one name.

**The floor of a call** among 133 processes that mostly sleep is [about 53 µs](variants/fewer-round-trips/call-floor.c) for both ends, and ours takes about 300. With UDP the floor is 46, and a third of the packets would go. That did not seem worth a second transport with its own encryption.

**One write for all that is due to a peer** exists already, and finds nothing to join. At 10,000 queries/s, one of 399 nodes calls each of its peers about five times a second.

**Teaching the subject's node the text of its literals** was dropped by arithmetic. With Zipf's constants it would raise a short query's hits from about 10 or 20% to 30 or 45%. That saves one message in 60, and costs nearly half of one.

## What stands in the way

- **Messages.** Of 54 on 133 shards, 32 are tasks, which are within a tenth of [what the placement allows](fewer-messages.md#the-roofline), and 22 are text. Only fewer shards, or literals stored with their subjects, would halve them.
- **A snapshot takes four of six voters,** though any three meet every majority. That would save a quarter of the probes, but must first be proved for changes of voters and for lost disks.
- **CPU.** On a profile so flat, only a build that is guided by one gains much.

## Text and ids

These came later, with the rule that [a wrong guess costs no trip](running-ahead.md#a-wrong-guess-costs-no-round-trip), and were measured on the same cluster, each by itself. A trip took 16 ms.

| change | trips in its test | on real processes |
| --- | --- | --- |
| A last task whose `OPTIONAL` reads text [fetches the answer's text with it](../crates/exec/src/worker/brought.rs), and such an `OPTIONAL` goes last. A task makes up to 16 brief calls without heads. Neither gains in the test without the other. | 3, 2 | The varied mix's short queries, seeds 9101 to 9104: 61, 51, 64 and 58 ms became 53, 51, 58 and 53. |
| `BIND(<iri> AS ?x)` takes the id that the query's patterns have. Every last task of "gene to disease" had asked one shard for it. | 4, 3 | That class took 266 and 272 ms, and then 247 and 233. Its `Intern` calls fell from about 375 to under 10. |
| The ids of a long `VALUES` list are fetched beside the snapshot, by calls that can be hedged. | 2, 1 for a query that does not run ahead | **No gain in time:** one that runs ahead had hidden that trip already. It is kept for streams and busy nodes, which were not timed, and since a stalled node no longer restarts the query. |

**Our wrong guess** was that the waits for `Intern` were those of `VALUES`. About half of the calls were for that `BIND`.

What is left of the main mix's short classes, on 99 machines:

| class | trips in sequence |
| --- | --- |
| compound star, lookup, papers on a compound | two stages and the text |
| triangles | three stages. Two would do, with another join order. |
| pipeline batch | the ids and two stages |
| disease subtree, from a leaf | the id, the walk, and two stages |

- **The text** needs a copy beside its subject, which [cost too much](star-files.md).
- **Passing rows and text on without the entry node** would save two of a compound star's six hops, or 2 ms of 15. A stage would have to be planned before the counts of the last are known, and no call could be hedged. Not built.
- **A list's terms could go with its first stage,** as one constant does. The planner reads listed ids in several places, and needs to know which are hubs. Not built.
- **Fetching the text of early columns beside the next stage** leaves the last wave with 9 peers in place of 13, by counting, and saves no trip. Not built.
- **A stand-in is in another zone,** so a hedge usually takes a carrier, and two trips.
- Statistics took 0.2 ms of a typical query there, and were left alone.

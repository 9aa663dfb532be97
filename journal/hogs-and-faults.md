# Refusals that nobody deserved

**Problem.** [An independent run](runs/check-of-format-14.md#overload-and-faults-under-load) of [the rules for many clients](many-clients.md) found 429s beside huge queries and after faults, and too little served at three times the top rate.
It kept only the counts. `scripts/overload` now prints a fault's errors, and how many cores the nodes kept busy in the overload.

## Huge queries began among the short ones

A task left the ordinary threads once it was on course for 8 million rows, or had run for 500 ms. Fifty queries may so have 25 s of each node, and where shards are small they never leave.
Our queue ranks them last. But they keep every thread of every node busy, so on shared cores the others wait in the kernel at each hop, and admission refuses them for it.

Only the nodes that do the work can tell, since the fifty may each enter at another node. So each keeps its clients' CPU time, and moves the costly jobs of one that takes a third of it.
They come back when it has less than a sixteenth, so an ordinary query that was taken for a hog does not starve.

Six nodes on four cores, 2 million triples, the varied mix at 1,000/s for 5 s. One run each, on a machine with a load of 30 to 230, so only the failures can be trusted:

| | others' failures | short queries' p99 |
| --- | --- | --- |
| before | 564 | |
| the hog's jobs move | 0 | 182 ms |
| and their threads yield to the kernel after each morsel | 0 | 174 ms |
| and they rest while short queries wait, with no yield (kept) | 0 | 89 ms |
| all of these, and the held refusals below | 0 | 488 ms |

All but the first line also had the two rules that follow.

## A fault looks like an overload

An election holds up 0.3 s of queries, which then start together. Waits at a lighter level count double, and the forecast counts the stall as time in which nothing ended, so queries were refused after real waits of under 200 ms.
[Allowing more in any burst](bursts-and-faults.md#how-much-delay-to-allow) had failed, since a threefold load begins as a burst too. The two differ in what *arrives*. So a node remembers the highest rate that it has served with ease,
and bears long waits for 3 s while queries come at most 1.5 times as fast.

In the simulation, with the leader's zone frozen at 70% of the capacity, 6 of 7,952 queries were refused without this rule and none with it alone. The p99 was 355 and 364 ms. A frozen leader and a slowed zone cost none either way.

A node that has just started has no such rate, and refuses as before. On a large cluster each node gets so few queries that a surge takes about 0.4 s to show.

## Overload left cores idle

Both signals outlast the queue. A remembered wait fades only as fast as time passes, and the door stayed shut for 350 ms to a client that sends a node three queries in that time. So all 300 doors were shut while the queue ran dry.
In a simulated overload the remembered wait rose from 480 to 680 ms while the queries in flight fell from 500 ms of work to 150.

The number in flight has no such lag. A level at which fifty or more queries end in a second is now refused nothing while it has under 150 ms of work, and the door opens too. Where fewer end, the number says too little.

A profile of the overload was flat, with no function of ours above 1%. So we did not try to make a refusal cheaper.

## All three, on a quiet machine

`scripts/overload` with steps of 6 s, 300 clients and 10,000 triples/s, three times in turn with `bb4a0c57`, whose figures are in brackets. Three clusters ran at once, each on its own cores: four for six nodes, and sixteen for 99.
The top rates were given and not searched for. Misses are bold. The three rules were not measured apart here.

| | six, varied, 3,500/s | six, short, 7,875/s | 99, varied, 1,500/s |
| --- | --- | --- | --- |
| at three times it, % served (90) | **85**, 98, 91 (58, 68, 83) | **52, 41, 59** (35, 32, 40) | 106–108 (103–119) |
| cores kept busy | 3.9 (3.3–3.6) | 4.0 (3.6–3.7) | 12 (12–13) |
| answers' p99, s (2) | 1.0–1.4 (1.1–1.3) | 1.6–2.0 (1.2–1.5) | **2.3–2.5** (2.3–2.5) |
| refusals' p99, ms (100) | 69–91 (64–106) | **138–214** (179–451) | **129–165** (110–219) |
| beside huge queries: failures | 0, 0, 0 (769, 288, 890) | 0, 0, 0 (0, 1,203, 257) | **390, 287, 309** (1,245, 1,461, 1,340) |
| short queries' p99 there, ms (100) | 57–84 | **111–279** | |
| beside a flood: failures | 0, 0, 0 (0, 0, 2) | **9,534, 5,626, 1,057** (4,603, 5,612, 3,940) | 0, 0, 0 (0, 20, 0) |
| short queries' p99 there, ms (100) | 95, **127**, 78 (83, 87, 102) | | **241–299** (225–384) |
| leader killed at 70%: failures | 0, 0 (0, 111, 0) | | |

The time that we gave each run cut off one kill of the leader, and all other faults.

**With short queries the store is the limit.** The client's own lag was 29 to 48 ms, and the nodes' cores are now full. Taking an answer at the half millisecond that the top rate implies, each refusal costs about 100 µs, so 20,000 of them take two of the four cores.
No rule of admission can cure that, or a flood of them. **On 99 nodes** we did not find why huge queries still cost some failures, or why answers take 2.4 s.

## Built, and not kept

Holding a flood's refusals for the second that `Retry-After` names should slow any client with a bounded number of connections. It ran only once, in the last line above, where the others did worse beside the flood (a p99 of 491 ms against 78 to 178).
That may be the machine's load. It also ties up a thousand sockets on each node, so we left it out.

# Overload, floods and three rarer faults, on six nodes and on 99

ce4f1458, which [holds floods](../holding-floods.md), without LTO. `hexad bench --scenario overload` with 300 clients, 2 million triples and 10,000 triples/s written. **On six quiet nodes nobody else was refused beside a flood or huge queries. On 99 most targets for waits are missed.**

Each top rate is from one search with steps of 5 or 7 s, and not the minute that defines it. The phases are short too, so the onset weighs more in a p99 than it would in a minute. Misses are bold.
Everywhere the writes kept up, overload gave no failure but 429s, and no run that came to its end had a wrong answer.

## On a quiet machine

Phases of 7 s, three times in turn with 0ec5b592, whose figures are in brackets and on which the top rates were found. Four clusters ran side by side: six nodes on four cores, and 99 on fourteen. In the first round, which had the searches, the virtual CPUs waited 72 and 49 s for their host, so the top rates may be low.

| | six, main, 962/s | six, short, 5,750/s | 99, varied, 850/s |
| --- | --- | --- | --- |
| at three times it, % served (90) | 212–225 (213–217) | 93, 96, 100 (76, 89, 79) | 162–181 (152–160) |
| answers' p99, s (2) | 1.0–1.4 (1.0–1.3) | 1.5–1.7 (1.6–1.9) | **2.8–3.1** (3.5–3.6) |
| refusals' p99, ms (100) | 20–25 (20–21) | **236–366** (148–342) | **102, 122**, 98 (134–183) |
| the client's own lag at its p99, ms | 5–8 | 52–154 | 1–3 |
| back at half: failures; p99, ms | 0; 33–47 (0; 31–235) | 0; 15–23 (0; 16–18) | 0; 22–24 (0; 23–24) |
| beside a flood: failures | 0, 0, 0 (4, 0, 0) | 0, 0, 0 (759, 0, 0) | cut off (0, 1) |
| p99 of the classes with 100 ms | **101, 107**, 86 (77–97) | **481–635** (322 and more) | cut off (528, 701) |
| beside huge queries: failures | 0, 0, 0 (0, 79, 44) | 0, 0, 0 (0, 0, 0) | cut off |
| p99 of the classes with 100 ms | 92, 86, **118** (86–170) | **103–142** (78–329) | |
| of those with 1 s | 225–279 (3,111 and more) | | |

We gave each run 85 s, which was too little. It also cut off the old build's first round on 99 nodes, and the varied mix on six, whose client had one core to check its answers.
That only the new build was cut off in the flood on 99 nodes was not traced. [On 36 nodes](../holding-floods.md#a-flood-is-held-not-refused) the others did no worse with it.

## On a busy machine

One run each, at a load of 200 to 330. Six nodes had three cores, and 99 had nine, which other work also used. The speed drifted: in one search 4,200/s missed a limit, and 5,075/s then kept it.

| | six, varied | six, short | 99, varied | 99, main | 99, short |
| --- | --- | --- | --- | --- | --- |
| top rate; seconds of each phase | 1,500; 30 | 5,075; 30 | 1,031; 30 | 304; 15 | 2,600; 15 |
| at three times it, % served | 135 | **75** | 171 | 133 | 135 |
| answers' p99, s | 1.3 | 1.5 | **3.6** | **22** | **2.5** |
| refusals' p99, and the client's lag, ms | **202**, 173 | **298**, 273 | 88, 4 | **109**, 4 | **208**, 59 |
| back at half: failures; p99, ms | 0; 42 | 0; 32 | 0; 57 | **210** | 0; 29 |
| beside a flood: failures | 0 | **1,811** | **640** | **262** | 0 |
| p99 of the classes with 100 ms | **172** | | **2,923** | **1,258** | **1,459** |
| beside huge queries: failures | 0 | 0 | **154** | 0 | 0 |
| p99 of the classes with 100 ms | 47 | **168** | **1,536** | **480** | **604** |

The fewer queries enter at each node, the worse it is. With the main mix a node of 99 sees three a second and then nine, which it can hardly tell from chance. We suppose that it takes the overload for a backlog, and lets in five seconds of it.
With 99 nodes on only four cores, a flood at seven queries a second for each node was never recognised, by either build. Others' medians were over a second there, beside huge queries too.

## Dead nodes, slow connections, few files and a power cut

These had results on 9 to 18 nodes, and only the files on six. Each figure is one run of the checker on five busy cores, without its limits on time. None of them violated a promise.
On 99 nodes the clients rested 1.5 s between requests, so a stop of about that length may be none.

| | six nodes | 99 nodes, 67ca1f84, seed 40099 |
| --- | --- | --- |
| `dead-in-every-zone` | Cannot happen: each node holds half of the shards, so two of three dead nodes share one. | A load committed while no zone was whole. The longest gap was 1.9 s in writes and 2.7 s in reads. |
| `slow-dials:zone`: a zone restarts, and each connection takes 3 s | Every query was then answered. Reads stopped for 0.07 s on 67ca1f84, and for 3.1 s on ce4f1458 with another zone. | Every query was then answered, after 37,352 slow connections. Reads stopped for 9.4 s and writes for 10.2 s. |
| few open files | `scarce-files`, with 512: no node ran out, on either build. | All the runs above on 99 nodes had a limit of 4,096. We searched the logs of those on the busy machine, and no node had run out. |
| `lose-member`: a power cut, and one member stays dead | It first grows to nine, since all six vote. Service was back 1.3 and 1.8 s after the command. | Writes were back 2.9 s after the command, and reads after 5.7 s. |

Several dead members at once were tried [only on 15 nodes](check-of-format-14.md#scripts).

`crowd` first **failed** for want of evidence, since on five cores nobody was refused. On the two cores that it has had before, with the same seed (101007), the crowd and the flood were refused and the others were not.

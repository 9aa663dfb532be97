# A new bug: a query with long texts is refused for the number of its tasks

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** An idle node of 128 MiB with 256 shards gave a 422 for a sort of 4,000 keys of 20 KB, and for a `BIND` of 30 KB in each row. With 12 shards it did so for keys of 500 KB.
Some such queries got a 429 instead, however often they were sent. Only a single huge row or group may be refused (P49).

**Cause.** A task needs room for at least one row, and for a piece of its keys, and cannot spill those. All tasks of a stage are under way at once, so their needs add up to more than the pool.
Nothing tells beforehand how long the texts are, and a task that waited for room would hold what the others wait for.

**Fix.** If there is no room while several tasks of one attempt are at work and hold over half of the pool, the attempt fails as `Error::Crowded` (`Share::crowding` in `crates/exec/src/budget.rs`).
The entry node then starts another, in which each node runs one task at a time and cuts none into slices. As with any retry, it starts from nothing. If that attempt has no room either, its error is the client's.
No task waits for another of its stage, so taking turns cannot deadlock.

**Cost.** Such a query uses one core of each node, after a lost attempt and a pause of 100 ms. One that is hopeless may now run into its timeout, where it used to be refused at once.
An attempt's header has a new field, and there is a new kind of error, so the handshake's format changes.

**Test.** memory: `long_keys_and_values_are_not_refused_for_the_number_of_tasks`, which gets a 422 on bfb194b.

**Attempts to break it.** Only by its author. Keys, values and aggregates of 5 KB to 3 MB on 256 shards were answered or ran until their timeout, and none got a 422 unless one group was too large.
Of six at once, one or more went on and the others got a 429. The peak was 84 MiB.
On four nodes with 256 shards, a sort, a streamed sort, a `COUNT(DISTINCT …)`, a `MAX` and an update each built texts of 300 KB. bfb194b refused all five, and now all were exact. In a first run, beside three test suites on the same cores, two ran out of their 60 s.

Somebody else then found no wrong, missing or repeated row, and no deadlock. An answer begins only when the last stage has ended, so no task can be crowded after a row was streamed.
On four real nodes, sorts, a stream with `LIMIT` and `OFFSET`, a `DISTINCT` and updates were exact while a node was frozen or killed, although not all of them may have been crowded. On nine simulated ones, a node froze, woke or died at twelve moments of the second attempt.
On fourteen real nodes, whose heads start the tasks, one query was answered, and exactly. The others got 429s on very busy cores, or met the first of these three faults:

- [A sort on keys of 1 MB got a 422](long-keys-fill-a-merge.md) in its last step.
- A hedge that was crowded while its rival waited for a frozen node was followed by another like it, 35 times, until the frozen node was given up after 3.5 s. It is now followed by one that takes turns.
- The second attempt was the last even if it found the memory still taken, which gave a 429 on a slow but idle cluster. After a crowded attempt, a lack of room is now tried again for 2 s (`FREEING_TIME_MAX`). So a 429 that others cause comes that much later.

Their tests are in `turns` (node), and each fails without its fix. That file also has simulated cases for the three memory tests that accept a 504, and these accept none. The memory tests passed four times in four on two busy cores.

Queries that are hopeless for one huge group or key still got their 422 within a second. Those that would spill too much get it when they reach `spill_bytes_max`: within 5 s for 256 MiB, but three had not reached 4 GiB at their timeout of 20 s.
Nothing tells that sooner, since a task knows nothing of those that wait. One whose rows were too wide to be sent also ran until its timeout. The twelve scripts for the bugs F1 to F12 hold.

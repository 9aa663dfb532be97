# A new bug: a query with long texts is refused for the number of its tasks

Status: fixed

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
Clusters of more than 12 nodes, whose heads start the tasks, were not tried.

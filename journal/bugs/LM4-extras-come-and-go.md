# LM4, KN85, KN86, KN88: Extras were begun without need, and given up half copied

**Found by** the runs on 399 and 99 machines, and the independent test of limits.

**How it showed.** Twenty seconds of the main job began 35 copies of 10 GB on half-idle machines. With a hot spot that moved every 15 s, 36 extras were begun in 90 s, and none was finished.

**Cause.** A node counted as busy by its share of the last 15 s of work, however little that was. While any node did, every extra was judged by those 15 s, finished or not. A starved machine does little work, and so looked like a good host.

**Fix.** An extra is begun only for a shard whose queries have waited for cores for as long as its copy will take, and is then finished. Finished ones go early only for such a shard. A node whose own queries wait is no host.
Room is set aside for the largest lender's size, and not the smallest. [The design](../placement-at-rest.md) has the reasons and the cost.

**Not shown.** Whether these copies were what slowed writes at the full size, and that the main job stays below the limit on real machines.

**Tests.** `by_default_only_queries_that_wait_for_cores_bring_extras` and `a_hot_spot_that_moves_faster_than_a_copy_gets_no_extra_and_one_that_is_begun_is_finished` in `crates/node/tests/replicas/at_rest.rs`.

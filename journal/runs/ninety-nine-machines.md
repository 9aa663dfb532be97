# Ten billion triples on 99 machines, before and after the work on speed

## The questions

- **Where do the slowest queries of the main job spend their time, now that the placement is at rest and star files are off?** Counts on hubs compute for ten times as long as a model on one machine says. That depends on real shards under real writes.
- **Does `carry_wide_stages` shorten a chain?** One machine has no network whose slowest call could show it.
- **What did the changes gain?** The same steps are run again after them.

99 machines are the fewest that have shown the p99 of the full size. They are held for 35 minutes at most, each time.

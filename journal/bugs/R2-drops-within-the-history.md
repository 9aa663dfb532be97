# R2 without a tag: drops, splits, an election and one PUT stopped every read

**Found by** the tester of [R2's fix](R2-drops-behind-a-tag.md), who left the tag out of its script. The `PUT` got a 204, and then every query a 429, also after a restart.

**Cause.** Splits had multiplied the remembered clears, so every replica waited to forget some before it applied one more. `history` holds them for an hour, or for days.

**Fix.** The wait is for a node that replays a long absence. So only a commit below the history's floor waits: the clears before it are below the floor too, and go unless a tag holds them, which the first fix allows for.
A commit that the log has just made is always applied, and a cluster that is stuck goes on when it starts with this version.

| option | why not |
| --- | --- |
| Admit no clear before the members have reported | Every `PUT` would fail for seconds after an election, and a split between a report and a commit could still stop the shards. 256 clears take 8 KiB on a shard. |
| Count only the clears below the floor | A new commit could still wait for a merge, which needs free disk. |

**What is left.** A split still copies the clears without asking for room. Formats without a floor wait as before, for `query_time_max` at most.

**Test.** memory: `a_put_beyond_the_room_that_splits_have_left_stops_no_read`. Two smaller tests, one simulated and one of a single node, passed without the fix and were dropped.

**Cost.** A node that returns may hold the clears of one `history` on top of its limit for older ones.

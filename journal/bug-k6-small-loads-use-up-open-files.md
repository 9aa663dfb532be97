# K6: Many small loads at once use up a node's open files

Status: fixed

Each load adds a run to each list of a shard, each run is an open file, and nothing slowed loads when merging fell behind.

The node that is asked to commit a load now first asks the holders of its files, and answers "wait" while one has more than 32 runs in a list. Loads that ask at the same moment
can all pass, so a list is bounded by 32 and the number of loaders. A replica that is silent, cannot write, or is part of a further copy holds up no load.

Each commit costs one more round trip, and one more kind of message.

Tests: replicas: `loads_wait_for_the_merging_of_their_runs`. There is no script.

**Attempts to break it.** The change was read, and nothing was found. No new case was run.

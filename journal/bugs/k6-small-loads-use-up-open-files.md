# K6: Many small loads at once use up a node's open files

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

Each load adds a run to each list of a shard, each run is an open file, and nothing slowed loads when merging fell behind.

The node that is asked to commit a load now first asks the holders of its files, and answers "wait" while one has more than 32 runs in a list. Loads that ask at the same moment
can all pass, so a list is bounded by 32 and the number of loaders. A replica that is silent, cannot write, or is part of a further copy holds up no load.

Each commit costs one more round trip, and one more kind of message.

Tests: replicas: `loads_wait_for_the_merging_of_their_runs`. There is no script.

**Attempts to break it.** Forty loaders of 600 triples each ran against one node with 32 shards, under `ulimit -n 4096`. They all asked at about the same moment and passed, which is 8,960 runs. The node had 4,095 files open,
and queries, updates and loads were refused. It had not recovered half a minute after the last load, since no merge could open its files either.

A node now compares its runs, and those that all open loads would add, with its limit on open files. Above half of it, each node that is asked to commit lets one load through at a time, and only when the holders have adopted its last one, or
30 seconds have passed. While runs take over a quarter of the limit, loads also wait for every overdue merge. Under a limit of 65,536, as in docs/hexad.service, that takes thousands of runs. The message that asks for the backlog has changed.

A replica that was away meets its loads all at once, whatever their commits waited for. So above that half it also adopts them one at a time, and none while it has an overdue merge. Readers of it wait meanwhile.

The forty loaders now take the node to 1,577 files, and no request is refused. Their loads took nearly two minutes on three busy cores.

Tests: replicas: `loads_commit_in_turns_if_together_they_could_use_up_the_open_files` and `a_replica_that_meets_many_loads_at_once_merges_between_them_if_open_files_are_scarce`. Both fail if the node takes no notice
of its limit, and both pass on twelve seeds.

Under `ulimit -n 1024`, one node with 64 shards took three loads with at most 868 files open. With 32 shards, four loaders ran beside 33 that were killed or stopped at random moments, and it had at most 568. No query or update was refused.
A turn belongs to a call at the node, so no loader can keep one.
The cost there is high: on three busy cores, a small load that had to wait for the merges of all 32 shards took 20 to 30 seconds instead of 4. Giving those merges the usual priority made no difference. A higher limit avoids the wait.

Two loaders were still waiting when that run was ended, which is no hang. Run to its end, on three busy cores, all five loads committed, one about every 28 s, with at most 564 files open.

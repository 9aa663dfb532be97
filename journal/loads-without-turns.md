# Loads that wait for nothing

## The problem

99 loaders of one graph spent 60% of their time numbering terms, with their machines mostly idle. Each locked a shard, looked its terms up, built and sent a dictionary, and
only then let the next one in. So the step took the sum of all loaders' times at a shard. The same lock made a load of 23 triples wait 22 s for a dead loader to expire. A paused node
cost it 15 s of timeouts, and a split kept it out altogether.

## Numbering terms

| | for | against |
| --- | --- | --- |
| Finer locks, for each range of buckets | No term gets two ids. | More adoptions, each of which flushes a shard. A dead loader still holds its locks. |
| A replica numbers the terms of all loaders, in group commits | No term gets two ids. | Sorting and encoding move onto nodes that may have 128 MiB. It needs an owner for each shard, and failover for it. |
| Ids from a hash of the term | No coordination at all. | Ids are no longer dense, and the whole index format rests on that. |
| **No lock: the first id to reach the shard wins** | It is the rule that already holds between a loader and live writers, so this deletes a mechanism. | A term that two loaders add at the same moment wastes an id and its text. |

Only the last was built. The lock was there for fear that every loader would reserve ids for every popular term. But loaders visit the shards in random order, and each finds the terms of those that
came before it. Only those that are at one shard *at the same time* collide. That number is loaders times threads over shards, which stays the same as a cluster grows: 6 in production's shape.

The loader used to find its lost races by fetching the ids that the counters showed others to have taken. That no longer works, since a rival may have reserved ids before our lookup and adopted them after it,
or never. Now the log says only whether anybody raced, and if so the loader looks its new terms up again. The corrections are made one partition at a time, since with rival loaders they no longer fit in one table in memory.

### Measured

I had three cores, and my first measurement showed nothing: 32 loaders took 7.1 s for their terms without the lock and 7.0 s with it, because they waited for the cores either way. So each loader was given a slow machine of its own, by
letting it run for 4 ms in about every 100 with `SIGSTOP` and `SIGCONT`. Each loads 200,000 triples of one graph with `--threads 2`, into three nodes with four shards. These are single runs on a busy host. That of 12 loaders with locks was repeated, because the first time only two of them printed a result. In a later run the same happened without locks, and the others had died of `SIGHUP`, which the kernel sends to stopped processes when their shell exits.

| loaders | the median terms step with locks, s | without | ids wasted, for 100 new terms |
| --- | --- | --- | --- |
| 3 | 7.0 | 8.2 | 3 |
| 12 | 27.5 | 11.3 | 23 |
| 24 | 56.7 | 10.7 | 39 |

The waste is the price, and it is permanent, since merges keep the losing entries. In the last row half of all loaders are at each shard at once, which is the worst case; with 400 loaders and 133 shards it would be one in 66. That has not been measured,
and neither has anything on real machines. A merge could drop a term that an older entry repeats, which would give back the text but not the gap in the ids.

### What it did to writers

An adoption voids the lookups of live writers in its shard. Without the locks adoptions come faster, and with hundreds of loaders some shard adopts between any two steps of a write. A write with new terms on all shards would then
never commit, as a simulation with 96 shards shows. So after two stale lookups, a write numbers its new terms in up to eight separate commits, each for a range of shards, and those divide again if they must.
The common path is unchanged.

## Small loads

Staging is the wrong tool for 23 triples. It flushes every shard, adds seven tiny runs to each, makes every update that is under way conflict, and has a replica that missed it copy its whole shard.
So a load of up to 500 triples is one ordinary write, with an idempotency key. Up to 10,000 it is one too if staging would have to wait for a split. For that, the input is now read before the load is opened.

Letting loads of any size run during a split was the alternative. The halves would have to cut the staged files as they adopt them, and the split's last step would still have to wait for open loads, or starve. I did not build it.

## Frozen nodes

A request's timeout must allow for a slow lookup, so it is a poor way to notice a frozen node. Now the loader pings a node while a request to it is outstanding. A wrong suspicion costs that replica a copy of its shard, so the time
that a ping is given grows with the age of the load, from 0.8 to 15 s.

| six nodes on three cores, seconds | 23 triples, before | after | 20,000 triples, before | after |
| --- | --- | --- | --- | --- |
| a quiet cluster | 0.29 | 0.04 | 0.46 | 0.42 |
| one follower paused | 15.3 | 0.06 | 15.4 | 1.5 |
| another loader just killed | 22.7 | 0.05 | 22.0 | 0.41 |

## The main job

A node's part of a load, which is lookups, writing files and checking them, now runs on four threads of low priority. Making it a client of the scheduler would have meant cutting blocking reads and syncs into morsels.

Three nodes, the benchmark's client and the loader shared three cores. The store held 5 million triples, and took 5 million more under 40 queries and 2,000 written triples a second. Each row is one run of 25 s on a busy host, and "after" includes
other changes of the same day to the store and the brake on writers.

| | queries' p99, ms | writes' p99, ms |
| --- | --- | --- |
| no load | 49 | 32 |
| before | 12 of 1,037 refused | 786 |
| after | 71 | 52 |
| after, with the loader itself at `nice -n 10` | 107 | 105 |

I had expected that the loader should lower its own priority too. The last row gave no reason to.

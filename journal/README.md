# The journal

One file for each key decision: the problem, the options with their numbers, what we chose, and where we were wrong. Many
figures come from a machine that was busy with other work, or from single runs on VMs; each entry says which.

**Storage**
- [Term ids](ids.md), [the index format](index-format.md) and [the dictionary](dictionary.md)
- [Seeking](seeking.md): the merge join of keys with a run, and [scans that decode into columns and skip young layers](columnar-scans.md)
- [Deltas, versions and compaction](compaction.md), [half an hour of writes](ageing.md), and [when writers wait for merges](backpressure.md)
- [A shard that is larger than memory](larger-than-memory.md)
- [Bulk loads](bulk-load.md): the client builds the files; [loads that wait for nothing](loads-without-turns.md); and [replacing a graph with a write token](replacing-graphs.md)

**Commits**
- [The commit path](commit-path.md), and [which Raft](consensus-library.md)
- [Files that cannot be read](unreadable-files.md), and a recovery that gives whole writes or refuses
- [Recovering a zone in which a node lags](lagging-zones.md), votes that do not wait for copies, and the last entry of a log
- [Old copies of a lone voter](old-copies-and-forgotten-resumptions.md), and resumptions that are forgotten
- [Restarts](restarts.md): a voter that cannot trust its disk
- [A voter that stays away](absent-voters.md): six voters, and the command for when waiting is the only safe thing
- [Incarnations](incarnations.md): which of two processes is the voter
- [Bringing commits to a thousand replicas](fan-out.md), and [the log when a machine falls silent](silent-machines.md)
- [What a write costs among 325 shards](write-look-ups.md)
- [What an update has read](update-conflicts.md), [one copy of its earlier changes](overlays.md), and [idempotency keys](idempotency-keys.md)
- [Writes that did something other than what was sent](misread-writes.md): keys, conditions, names and parameters

**Queries**
- [Exchange](exchange.md): stages that do not overlap; and [cells](cells.md): one message for each machine
- [Join order](join-order.md), against a forward pipeline and full semijoin reduction
- [Closures](closures.md), [cycles](cycles.md), and [spilling what is not rows](spilling-the-rest.md)
- [Fewer stages and fewer rows](fewer-stages.md): pushing patterns, top-k and ranges down, and cutting long scans
- [Where a query's time goes](query-profile.md), [waiting for memory](waiting-for-memory.md), and [writing answers](result-writers.md)
- [The parser](parser.md), [subqueries inside `EXISTS`](exists.md), [values and expressions](expressions.md), [regular expressions](regular-expressions.md), [SERVICE](federation.md)
- [Slow shards](slow-shards.md), [fifty hogs](hogs.md), and [overload on one node](overload.md)
- [Exchange among hundreds of shards](exchange-at-scale.md), and [overload that no single node can see](gate.md)
- [A fault that meets a backlog](backlog.md)
- [One scheduler](scheduler.md), which replaced the remedies of the three lines above
- [What every query pays](short-queries.md)
- [Bursts, standing queues, and the two seconds](bursts-and-faults.md)
- [What one client can do to a node](one-client.md): huge queries, slow connections, and a query that starves itself

**The cluster**
- [A cluster is founded once](founding.md): its id, its epochs, and finding its members
- [Placement, health and hubs](placement-and-hubs.md), and [when a voter may call itself ready](voter-leases.md)
- [Catch-up and repair](catch-up-and-repair.md), and [moving and splitting shards](moving-shards.md)
- [More copies, not more shards](more-copies.md)
- [The transport](transport.md) and what its queues may hold, [the allocator](allocator.md), [starting a thousand nodes](launcher.md)
- [Reading and writing RDF](reading-rdf.md): one reader, one definition of a valid term; [data as it is published](published-data.md); and [whole backups](backups.md)
- [The workbench, and who may do what](workbench-and-access.md)

**How we know**
- [The seeded simulation](simulation.md) and [the independent check](independent-check.md), with the bugs that each found
- [An operator in the simulation](simulated-operator.md), and why the log waits while most voters have empty folders
- [Hunting each area until nothing is found](hunts.md), with the count of each pass
- [Conformance](conformance.md), and [what reading the engine found](reading-the-engine.md)
- [Other people's queries](unseen-queries.md), and [tuning the peers](tuning-the-peers.md)
- The benchmark's [graph](benchmark-graph.md) and [oracle](benchmark-oracle.md), and [a mix of queries that nobody has tuned for](varied-mix.md)

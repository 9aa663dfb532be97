# The journal

One file for each key decision: the problem, the options with their numbers, what we chose, and where we were wrong. Many
figures come from a machine that was busy with other work, or from single runs on VMs; each entry says which.
[Bugs](#bugs) are in `bugs/`, and [past measurements and checks](runs/README.md) in `runs/`.

**Storage**
- [Term ids](ids.md), [the index format](index-format.md) and [the dictionary](dictionary.md)
- [Seeking](seeking.md): the merge join of keys with a run, and [scans that decode into columns and skip young layers](columnar-scans.md)
- [Deltas, versions and compaction](compaction.md), [runs in pieces](pieces.md), [half an hour of writes](ageing.md), and [when writers wait for merges](backpressure.md)
- [Versioned formats](versioned-formats.md): named fields, reading format 12, and [rolling upgrades](rolling-upgrades.md)
- [Folders from old versions](old-folders.md): how the tests know that they still open
- [Chains](chains.md): classes as bitmaps, and a last hop that expands, tests and counts at once
- [Chains, again](chains-less-work.md): seven ways to do less, none of which paid
- [Adjacency lists](adjacency-lists.md) for hot predicates, and [queries on unmerged runs](unmerged-runs.md)
- [Work that can wait](work-that-can-wait.md): equalities in filters are sought, and labels and projected text come last
- [Ordered lists](ordered-lists.md): a top-k walks the first entries of a range, and stops at its threshold
- [Work at size](work-at-size.md): edges into listed hubs stay where they are, a census that missed shards, the tops of hierarchies, quicker lists, and fifty more queries
- [Lists that adjoin](adjoining-lists.md): quicker reading of lists, and the targets for queries beside the baseline and Virtuoso
- [Derived structures](derived-structures.md): lists, columns and bitmaps in a shard of the full size, and hops that count in place
- [Hubs at full size](hubs-at-size.md): more objects are spread, a quota for each task of a top-k, and `DISTINCT` by a bitmap
- [A shard that is larger than memory](larger-than-memory.md)
- [Bulk loads](bulk-load.md): the client builds the files; [loads that wait for nothing](loads-without-turns.md); [hundreds of loaders](many-loaders.md), [merging amid them](merging-amid-loads.md), [bounding them at a shard](bounding-loaders.md), [cheaper loads](cheaper-loads.md), and [merging them in one pass](wide-merges.md); and [replacing a graph with a write token](replacing-graphs.md)
- [Backups by files](backups-by-files.md)

**Commits**
- [The commit path](commit-path.md), and [which Raft](consensus-library.md)
- [Files that cannot be read](unreadable-files.md), and a recovery that gives whole writes or refuses
- [Recovering a zone in which a node lags](lagging-zones.md), votes that do not wait for copies, and the last entry of a log
- [Old copies of a lone voter](old-copies-and-forgotten-resumptions.md), and resumptions that are forgotten
- [Restarts](restarts.md): a voter that cannot trust its disk
- [A voter that stays away](absent-voters.md): six voters, and the command for when waiting is the only safe thing
- [A member that stays away](lost-members.md) at a cold start (M9)
- [Quicker elections, and a leader that is slow](elections.md) (N9)
- [Incarnations](incarnations.md): which of two processes is the voter
- [What hundreds of nodes cost six voters](voters-at-width.md): relays for snapshots, handshakes and cold starts
- [Bringing commits to a thousand replicas](fan-out.md), and [the log when a machine falls silent](silent-machines.md)
- [What a write costs among 325 shards](write-look-ups.md), and [on six nodes](write-costs.md); [fewer rounds, and the slowest shard](group-commit.md)
- [The syncs that a write, a read and an election wait for](syncs-in-sequence.md), and [feeds and look-ups among hundreds of nodes](feeds-and-look-ups-at-width.md)
- [What an update has read](update-conflicts.md), [one copy of its earlier changes](overlays.md), and [idempotency keys](idempotency-keys.md)
- [Updates of any size](large-updates.md)
- [Writes that did something other than what was sent](misread-writes.md): keys, conditions, names and parameters
- [Missing sources](missing-sources.md), [the graphs that a clause asks for](asked-graphs.md) and [language tags in deletes](language-tags-in-deletes.md): closed rules in place of guesses
- [Discarding entries only behind the base](discarding-only-behind-the-base.md)
- [Serving only from format 16](serving-only-from-format-16.md)
- [Which backup a restore takes](backup-choice.md), and [when a dump replaces another](dumps-replace.md)

**Queries**
- [Every `LIMIT` is a page](every-limit-is-a-page.md)
- [Dispatch](dispatch.md): a planner that sees no node
- [Hedged calls](hedged-calls.md): a stand-in for each call that is late
- [Waves: a call is judged by those made with it](waves.md)
- [A query says what it waited for](waits.md)
- [Which terms are sent to a `SERVICE`](terms-sent-to-a-service.md), and [for which forms of a pattern](forms-sent-to-a-service.md)
- [Exchange](exchange.md): stages that do not overlap; and [cells](cells.md): one message for each machine
- [Join order](join-order.md), against a forward pipeline and full semijoin reduction
- [Closures](closures.md), [cycles](cycles.md), and [spilling what is not rows](spilling-the-rest.md)
- [Fewer stages and fewer rows](fewer-stages.md): pushing patterns, top-k and ranges down, and cutting long scans
- [Where a query's time goes](query-profile.md), [waiting for memory](waiting-for-memory.md), and [writing answers](result-writers.md)
- [The parser](parser.md), [subqueries inside `EXISTS`](exists.md), [values and expressions](expressions.md), [regular expressions](regular-expressions.md), [SERVICE](federation.md), [stored prefixes and other ordinary input](stored-prefixes.md)
- [The caches' shares](shares-of-the-cache.md) of their pool
- [Reasoning](reasoning.md) by rewriting a query, and [SHACL](shacl.md) by compiling shapes to queries
- [The audit of reads](audit.md), [how its records are kept](audit-kept-like-data.md), [the schema](schema.md) and [names in a search](names.md)
- [Search by words](search.md), and [filters on text](text-filters.md)
- [The cause of an error is a type](typed-causes.md)
- [One order for the pages of a query](paging.md), and [tops, late pages and long answers](late-pages.md)
- [Counts without scans](counts.md), and [small named graphs](small-graphs.md)
- [Slow shards](slow-shards.md), [fifty hogs](hogs.md), and [overload on one node](overload.md)
- [Exchange among hundreds of shards](exchange-at-scale.md), and [overload that no single node can see](gate.md)
- [A fault that meets a backlog](backlog.md)
- [One scheduler](scheduler.md), which replaced the remedies of the three lines above
- [What every query pays](short-queries.md), and [a thinner shell](thin-shell.md): wakes, system calls and confirming snapshots
- [One warm thread](one-warm-thread.md), [one control thread](one-control-thread.md), and [running ahead of the snapshot](running-ahead.md)
- [Fewer round trips](fewer-round-trips.md): tokens, guesses, counts and text, and [a slot for each IRI](iri-slots.md)
- [Star files](star-files.md), which are deleted; and [long answers](long-answers.md) across a network
- [Operators as state machines](operators-as-state-machines.md), and [a cache of text](cache-of-text.md)
- [Bands of shards by namespace](bands.md), and [why one of them fills](a-band-that-fills.md)
- [The tail of queries on hubs](tail-on-hubs.md), and [plans that grow with the graph](plans-at-size.md)
- [What a query costs when the cores are full](full-cores.md)
- [A leader whose cores are stolen](a-stolen-leader.md)
- [Fewer messages for a query](fewer-messages.md), and [exact copies of hierarchies](exact-hierarchies.md)
- [Direct calls](direct-calls.md) for small stages. [The cost afterwards](runs/cost-after-direct-calls.md), in three runs.
- [A cache of plans](plan-cache.md), and why its parameters are safe
- [Bursts, standing queues, and the two seconds](bursts-and-faults.md)
- [Overload from hundreds of clients](many-clients.md) (N7)
- [Congestion after an outage or a repair](congestion.md)
- [Refusals that nobody deserved: hogs, faults and idle cores](hogs-and-faults.md), and [a lone client that was taken for a flood](early-refusals.md)
- [No node is cold](cold-nodes.md): statistics off the query's path, and carriers in place of connections; [refusals while the cluster changes](refusals-at-peak.md), and [when a zone is lost](a-lost-zone.md)
- [Floods are held, and one client cannot fill the memory](holding-floods.md)
- [What one client can do to a node](one-client.md): huge queries, slow connections, and a query that starves itself

**The cluster**
- [A cluster is founded once](founding.md): its id, its epochs, and finding its members
- [Placement, health and hubs](placement-and-hubs.md), and [when a voter may call itself ready](voter-leases.md)
- [Catch-up and repair](catch-up-and-repair.md), [repair at full size](repair-at-size.md), and [moving and splitting shards](moving-shards.md)
- [More copies, not more shards](more-copies.md), and [extra replicas of busy shards](extra-replicas.md)
- [Bringing the placement to rest](placement-at-rest.md): passing bytes, needs that must last, and what gives way
- [The transport](transport.md) and what its queues may hold, [datagrams and pings](datagrams.md), [the allocator](allocator.md), [starting a thousand nodes](launcher.md)
- [Reading and writing RDF](reading-rdf.md): one reader, one definition of a valid term; [data as it is published](published-data.md); and [whole backups](backups.md)
- [Tables in](tables-in.md), [data frames and readable Turtle out](data-frames.md), and [all of JSON-LD](json-ld-whole.md)
- [The workbench, and who may do what](workbench-and-access.md)
- [Browsing in the workbench](workbench-browsing.md)
- [Access by graph](access-by-graph.md), and [JWTs](jwts.md)
- [History](history.md): past snapshots, changes and reverts
- [Commit numbers](commit-numbers.md): each cluster has its own
- [Purge](purge.md): erasing deleted text while others write

**How we know**
- [The seeded simulation](simulation.md) and [the independent check](independent-check.md), with the bugs that each found
- [An operator in the simulation](simulated-operator.md), and why the log waits while most voters have empty folders
- [Quick builds](quick-builds.md): code that was compiled hundreds of times; and [a quick CI](quick-ci.md)
- [Hunting each area until nothing is found](hunts.md), with the count of each pass
- [The promises, with the tests that were written for each](promises-and-their-tests.md), and [a manual in place of a diary](manual.md)
- [One binary, two packages](packages.md)
- [Which warnings were only wrong defaults](defaults.md)
- [Counting zones for each shard](zones-for-each-shard.md)
- [Conformance](conformance.md), and [what reading the engine found](reading-the-engine.md)
- [Other people's queries](unseen-queries.md), [the long scans in them](long-scans.md), and [tuning the peers](tuning-the-peers.md)
- The benchmark's [graph](benchmark-graph.md) and [oracle](benchmark-oracle.md), and [a mix of queries that nobody has tuned for](varied-mix.md)

## Bugs

The bugs of 3cbfda1, and those that their fixes brought. Those of 1e4bca27 have [a list of their own](bugs/earlier-verdicts.md), in which ids such as J1 name other bugs, and so have [those of version 0.3.0](bugs/README.md). [replaced-tests.md](replaced-tests.md) says which tests had to change, and [runs/benchmarks.md](runs/benchmarks.md#what-the-fixes-for-correctness-cost) what the fixes cost.

**Tried, and still open in part**
- [N1: slow connections gave a false 503](bugs/n1-slow-connections.md)
- [I1: on busy cores, a fault stops reads for more than 2 s](bugs/i1-fault-on-busy-cores.md)
- [Other clients are refused beside huge queries, a flood or a fault](bugs/others-refused-beside-hogs.md)
- [L5: a voter that was left behind on a full disk cannot help to replace the leader](bugs/voter-left-behind-on-a-full-disk.md)
- [Replicas come back too slowly after a recovery that kept only one](bugs/slow-copying-after-a-recovery.md)

**Beyond any fix**
- [A part of a file replaces a graph if its writer cannot be seen](bugs/writer-that-cannot-be-seen.md)
- [A pipeline that keeps its socket full gets 504s for keyed writes](bugs/pipeline-that-fills-its-socket.md)
- [A recovered voter answers without later writes for as long as nobody can tell it of them](bugs/recovered-voter-that-is-not-told.md)
- [A write that is cut off every log and note that had it, exactly between two records, vanishes without an error](bugs/cuts-that-leave-no-trace.md)
- [P37: on six nodes, requests that need only the other shard are not served](bugs/p37-six-nodes-and-a-lost-shard.md)
- [P60: if most voters lose the ends of both log and note, a sound voter cannot always repair them](bugs/most-voters-lose-both-ends.md)
- [P62: with one vote in each of two zones, a dead voter keeps its vote](bugs/p62-one-vote-in-each-of-two-zones.md)

**Fixed**
- [The log could go on without an entry that a replica had applied](bugs/fed-before-it-was-noted.md)
- [A load that begins during a cold start does not wait](bugs/load-at-a-cold-start.md)
- [A1: Restarted voters lower their floor, and go on without a write that they had been told of](bugs/a1-voters-lower-their-floor.md)
- [A2: Six voters start without the one that holds the last copy of a write](bugs/a2-start-without-the-last-copy.md)
- [A3: A `hexad cluster resume` that is cut short loses a shard for good](bugs/a3-interrupted-resume.md)
- [A4: After a repeated `hexad cluster resume`, a node refuses to start, taking two resumptions for rivals](bugs/a4-false-rival.md)
- [A5: Each half of a partitioned cluster can be resumed, and both acknowledge writes](bugs/a5-both-halves-resumed.md)
- [A6: Each half of the voters can go on with empty stand-ins for the other half](bugs/a6-both-halves-use-stand-ins.md)
- [A7: Three voters that have been replaced serve again, once one more voter restarts beside them](bugs/a7-replaced-half-serves-again.md)
- [A8: A voter that returns with the only copy of a write deletes it, if the log has been trimmed meanwhile](bugs/a8-returning-voter-deletes-its-log.md)
- [A9: logs that were damaged in different places stopped the cluster](bugs/a9-logs-damaged-in-different-places.md)
- [A10: the last acknowledged write vanished without an error if it was damaged after a power cut](bugs/a10-last-entry-after-a-power-cut.md)
- [A11: The half that a `hexad cluster resume` left behind gets a majority from one zone's old disks](bugs/a11-forgotten-resumption.md)
- [B1: a copy of a cluster took over the original's nodes, and wrote into its data](bugs/b1-copy-joins-the-original.md)
- [B2: an old disk of a recovered zone acknowledged writes that were then lost](bugs/b2-old-disk-of-a-recovered-node.md)
- [B3: old disks of the former voters went on as a cluster of their own](bugs/b3-old-disks-of-former-voters.md)
- [B4: A folder from another history is accepted, so that nodes disagree or one history destroys the other](bugs/b4-two-histories-mix.md)
- [B5: a zone that missed a bulk load counted as one of the two zones of later writes](bugs/b5-zone-that-missed-a-load.md)
- [B6: a zone that was still copying counted as one of the two zones of a write](bugs/b6-zone-that-is-still-copying.md)
- [B7: a bulk load exited with 0 while most of its files were in one zone](bugs/b7-load-acknowledged-in-one-zone.md)
- [B8: `hexad cluster retire` said that a folder could be deleted before its successor had synced the data](bugs/b8-retire-ends-before-synced.md)
- [B9: one damaged ordering of six made `hexad recover` give up the whole shard](bugs/b9-one-damaged-ordering.md)
- [B10: a shard whose replicas were each damaged in a different file stayed out of service](bugs/b10-damaged-on-every-replica.md)
- [B11: undoing a recovery as the manual said left the other nodes stopped](bugs/b11-undoing-a-recovery.md)
- [B12: a recovered zone acknowledged writes that were in one zone only](bugs/b12-recovered-zone-acknowledges-alone.md)
- [C1: with a union default graph, an update acted on other triples than a query finds](bugs/c1-union-default-graph.md)
- [C2: a failed producer emptied a graph](bugs/c2-empty-replacement.md)
- [C3: Ctrl-C on a pipeline could commit the part that was read](bugs/c3-interrupted-pipeline.md)
- [C4: `LOAD` committed a response that was cut off](bugs/c4-cut-off-load.md)
- [C5: a killed dump loaded as if it were whole](bugs/c5-killed-dump.md)
- [C6: `SERVICE SILENT` mixed the rows of requests that worked with those of requests that failed](bugs/c6-service-silent.md)
- [C7: the `VALUES` that were sent to a `SERVICE` changed what real endpoints answer](bugs/c7-service-values.md)
- [C8: a request that waited in a paused node outlived its key](bugs/c8-paused-node-outlives-the-key.md)
- [C9: a jump of the leader's clock made a repeated update apply twice](bugs/c9-clock-jump-forgets-keys.md)
- [C10: a proxy's 503 was reported as "nothing changed"](bugs/c10-proxy-refusal.md)
- [C11: a `PUT` that was sent again with its key was told that it had failed](bugs/c11-resent-put.md)
- [C12: an update was refused because of a state that never existed](bugs/c12-refused-for-a-state-that-never-was.md)
- [C13: a backup of acknowledged writes cannot be restored](bugs/c13-backup-of-long-terms.md)
- [C14: a backup reported success before its folder was durable](bugs/c14-backup-folder-not-synced.md)
- [C15: a node deleted other people's files in its folder](bugs/c15-other-peoples-files.md)
- [D1: JSON-LD in which a type has its own context was stored with missing or wrong triples](bugs/d1-json-ld-subset.md)
- [D2: JSON-LD lists lost members, or were made up](bugs/d2-json-ld-lists.md)
- [D3: JSON-LD maps lost their contexts, and a value with an unmapped key became a blank node](bugs/d3-json-ld-maps-and-values.md)
- [D4: `--lenient` made up triples from damaged Turtle and TriG](bugs/d4-lenient-turtle.md)
- [D5: `--lenient` dropped valid JSON-LD triples without naming them](bugs/d5-lenient-json-ld.md)
- [D6: `--replace` with a failed download removed a graph's triples and exited with 0](bugs/d6-failed-download.md)
- [D7: A file that shrank or was rewritten during a load was committed in part](bugs/d7-file-that-changes.md)
- [D8: One JSON-LD document killed a node](bugs/d8-json-ld-crash.md)
- [D9: A small JSON-LD document took a node far over its memory budget](bugs/d9-json-ld-memory.md)
- [D10: A bzip2 body kept a node working long after its timeout](bugs/d10-empty-streams.md)
- [D11: A slow server of JSON-LD contexts stopped a node's other work](bugs/d11-slow-context-server.md)
- [D12: Later frames of compressed files took `hexad load` over its `--memory`](bugs/d12-later-frames.md)
- [E1: A dictionary that repeats one term stops a shard from merging and splitting, and then blocks every load](bugs/e1-repeated-term-wedges-a-shard.md)
- [E2: A confined load can give a term a second id, and queries then treat it as two terms](bugs/e2-second-id-for-a-term.md)
- [E3: One write token can hold every load slot, which stops backups and takes four times the voters' memory](bugs/e3-one-token-holds-every-load.md)
- [E4: Uploads that stall hold a node's memory for ever, and everybody else gets a 429](bugs/e4-stalled-uploads.md)
- [E5: A confined load can make the six orderings disagree, so an answer depends on the plan](bugs/e5-orderings-disagree.md)
- [E6: `hexad cluster up` reports success when it is given a token for a running cluster, and tokens stay off](bugs/e6-tokens-stay-off.md)
- [E7: One node that is started without the tokens setting opens the whole cluster to anybody](bugs/e7-node-without-tokens.md)
- [E8: `hexad cluster down` can signal an unrelated process](bugs/e8-down-signals-a-stranger.md)
- [E9: A prompt client loses its connection in place of the ones that are stalling](bugs/e9-prompt-client-closed.md)
- [E10: Making certificates for a machine named `ca` destroys the authority](bugs/e10-machine-named-ca.md)
- [E11: The workbench puts data from the store into the page as HTML](bugs/e11-workbench-html.md)
- [E12: A look-up of a repeated term takes memory without limit](bugs/e12-repeated-term-blows-up-look-ups.md)
- [F1: one query within every limit overflows the stack](bugs/f1-deep-query.md)
- [F2: one update with many DROPs stops the commit log for good](bugs/f2-many-drops-stop-the-log.md)
- [F3: repeated DROPs fill a node's memory](bugs/f3-repeated-drops.md)
- [F4: answers are escaped outside the memory accounting](bugs/f4-escaped-answers.md)
- [F5: using-graph-uri is copied into every operation](bugs/f5-using-graph-uri.md)
- [F6: explain=analyze keeps a record of every stage](bugs/f6-explain-analyze.md)
- [F7: rows that a stage shares are not freed until the query ends](bugs/f7-stage-leak.md)
- [F8: the list of FROM graphs is copied for each triple pattern](bugs/f8-from-copies.md)
- [F9: threads' stacks are not in the budget](bugs/f9-threads-and-stacks.md)
- [F10: a large node commits writes that the small ones cannot hold](bugs/f10-mixed-budgets.md)
- [F11: a valid query with wide rows gets a 500 on large nodes](bugs/f11-wide-rows.md)
- [F12: ORDER BY on long keys fails on large nodes](bugs/f12-long-sort-keys.md)
- [G1: One stalled disk makes the queries and updates of its whole zone time out](bugs/g1-stalled-disk-stops-its-zone.md)
- [G2: A request to a node whose disk has stalled outlives its `timeout=`](bugs/g2-request-outlives-its-timeout.md)
- [G3: One stalled disk keeps a hub spreading for ever](bugs/g3-stalled-disk-and-a-hub.md)
- [G4: with a slow name server, no peer could be dialled](bugs/g4-slow-name-server.md)
- [G5: a silent name server made a healthy cluster fail every request](bugs/g5-silent-name-server.md)
- [G6: One failing disk keeps a split from ever ending](bugs/g6-failing-disk-blocks-a-split.md)
- [G7: A node whose disk fails every write keeps its replicas and its vote for ever](bugs/g7-failing-disk-is-never-repaired.md)
- [G8: A dump whose reader pauses holds up a split, and so every bulk load](bugs/g8-slow-dump-and-a-split.md)
- [G9: A load that commits as disks fill up stops all reads of the shard](bugs/g9-load-commits-on-full-disks.md)
- [G10: a read of the log that raced a truncation was taken for damage](bugs/g10-read-races-a-truncation.md)
- [G11: A leader whose disk has stalled keeps the lead if the other disks are ever slow](bugs/g11-stalled-leader-keeps-the-lead.md)
- [H1: every node said `ready` while one zone held half of the votes](bugs/h1-ready-before-the-votes-are-spread.md)
- [H2: `hexad cluster retire` accepted an order that it could never finish](bugs/h2-retire-never-ends.md)
- [H3: the balancer could list one node twice among a shard's replicas](bugs/h3-node-listed-twice.md)
- [H4: one changed bit in `identity.json` kept a node from starting](bugs/h4-damaged-identity.md)
- [H5: a cluster that had left its first zone could wait for itself after a restart](bugs/h5-retired-founder-blocks-the-restart.md)
- [H6: A launcher that is interrupted leaves a node that `up` waits on for ever, and `down` does not stop](bugs/h6-interrupted-launcher.md)
- [H7: commands waited for ever on a frozen node](bugs/h7-frozen-endpoint.md)
- [H8: a `LOAD` that was reading its document was not listed, and could not be cancelled](bugs/h8-running-load-is-not-listed.md)
- [H9: On six nodes, losing all replicas of one shard stops the other shard too](bugs/h9-a-shard-takes-the-log-with-it.md)
- [H10: a newcomer without room had every shard split again and again](bugs/h10-newcomer-without-room.md)
- [I2: an export on busy cores can run out of time](bugs/i2-export-on-busy-cores.md)
- [I3: writers got a 429 for having waited for a core](bugs/i3-writers-refused.md)
- [I4: overload is reported as an unreachable shard](bugs/i4-overload-as-outage.md)
- [I5: On saturated cores, a reply can come more than a second after its `timeout=`](bugs/i5-late-reply-on-saturated-cores.md)
- [J1: the workbench test failed now and then](bugs/j1-workbench-test.md)
- [J2: `hostile_clients` fails now and then, because of a real bug](bugs/j2-hostile-clients-flaky.md)
- [J3: the tests failed with 1,024 open files, or without `kill`](bugs/j3-open-files.md)
- [J4: simulation seeds that failed](bugs/j4-simulation-seeds.md)
- [J5: faults that were steered around known bugs](bugs/j5-tests-that-looked-away.md)
- [J6: checks that nobody ran](bugs/j6-checks-that-nobody-runs.md)
- [K1: a late request of a failed backup destroyed the next one](bugs/k1-late-upload.md)
- [K2: a dump of long literals takes a node beyond its budget](bugs/k2-dump-of-long-terms.md)
- [K3: `hexad load` took a backup's parts for separate documents](bugs/k3-load-of-a-backup.md)
- [K4: a restore committed on top of later writes](bugs/k4-restore-beside-a-writer.md)
- [K5: a dump whose reader died exited with 0](bugs/k5-reader-dies.md)
- [K6: Many small loads at once use up a node's open files](bugs/k6-small-loads-use-up-open-files.md)
- [L1: a refused write could appear after a recovery](bugs/l1-refused-write-returns.md)
- [L2: replicas that came back from before a split stayed out of service](bugs/l2-replicas-from-before-a-split.md)
- [L3: a recovery stopped the zones that still ran, and answered without their writes](bugs/l3-recovery-beside-a-running-cluster.md)
- [L4: Connections are outside the budget, and take a node of 128 MiB to 199 MiB](bugs/l4-connections-outside-the-budget.md)
- [M12: RDF/XML with RDF 1.2's attributes was stored as statements that it does not make](bugs/m12-rdf-1-2-misread.md)
- [M13: pages overlapped, and left rows out](bugs/m13-pages-overlap.md)
- [M14: an endpoint that closed a kept connection failed a `SERVICE`](bugs/m14-kept-connection-closed.md)
- [M15: one invalid term cost a `SERVICE` all its rows](bugs/m15-invalid-term-in-an-answer.md)
- [L5: if the leader was lost while the voters' disks were full, reads stopped](bugs/l5-election-on-full-disks.md)
- [A recovery that lost keys let a write apply twice](bugs/recovery-loses-keys.md)
- [M3: a keyed `DELETE` of an absent graph got a 204](bugs/m3-keyed-delete-of-an-absent-graph.md)
- [M6: `MOVE SILENT` without a source emptied its destination](bugs/m6-silent-move.md)
- [M7: any web page could read a local cluster](bugs/m7-any-web-page-reads.md)
- [M11: parts of a request were silently ignored](bugs/m11-ignored-requests.md)
- [A limited token's revert blocked that of the rest of the commit](bugs/partial-revert-blocks-the-rest.md)
- [The list of commits left some out for limited tokens](bugs/log-omits-commits-of-many-graphs.md), and [a revert gave them a false reason](bugs/revert-of-a-blind-write.md)
- [W1: the workbench's CSV lost rows](bugs/w1-workbench-csv.md)
- [W2: a double click applied an update twice](bugs/w2-double-click.md)
- [W3: the workbench showed another request's outcome](bugs/w3-stale-outcome.md)
- [M8: a disk that failed to mount was taken for lost, and a write went with it](bugs/m8-unmounted-disk.md)
- [M10: members forgot the commits that they had seen](bugs/m10-members-forget-commits.md)
- [Old voters went on beside members whose disks were unmounted](bugs/unmounted-members-beside-old-voters.md)
- [A busy voter never mended its damaged commit index](bugs/damaged-hint-of-a-busy-log.md)
- [A pre-vote that came just before the lease ended was dropped](bugs/early-pre-vote.md)
- [L5: if the voters' disks filled under large writes, the loss of the leader still stopped reads](bugs/disks-fill-under-large-writes.md)
- [M1: a recovery passed over voters that had lost their logs and had no store](bugs/m1-recovery-skips-voters-without-a-store.md)
- [M4: the recovery of a zone that lagged dropped writes unasked](bugs/m4-recovery-of-a-zone-that-lagged.md)
- [M5: a hundredth of a release replaced the whole graph](bugs/m5-stump-replaces-a-graph.md)
- [Three more ways to empty a graph by accident](bugs/emptied-by-accident.md)
- [A streamed graph that had just gone](bugs/streamed-graph-that-had-gone.md)
- [A SERVICE at Virtuoso silently lost the solutions for some values](bugs/service-and-the-spelling-of-values.md)
- [A bit that flipped in a spool's file was committed, or served](bugs/spools-without-a-checksum.md)
- [A cache in front of hexad gave out old answers](bugs/caches-keep-answers.md)
- [A dictionary run that was lost together with the list of its ids was not written again](bugs/lost-dictionary-run-and-its-list.md)
- [A disk whose reads are slow, but end within a second, makes the queries of its zone time out](bugs/slow-reads-of-one-disk.md)
- [A dump that failed before it connected left a valid, empty document](bugs/dump-without-a-connection.md)
- [A dump whose reader pauses holds up a split, and so a retirement](bugs/paused-dump-holds-up-a-retirement.md)
- [A hang-up on `producer | nohup hexad load` committed the part that was read](bugs/hangup-under-nohup.md)
- [A large request that was refused for its head got a broken pipe](bugs/refusal-breaks-the-pipe.md)
- [A load failed once the node that it began at had moved, and took 90 s to say so](bugs/load-and-a-moved-endpoint.md)
- [A lost dictionary run with very many gaps in its ids was not written again](bugs/lost-dictionary-runs-with-many-gaps.md)
- [A lost side was not built again if another shard lagged behind a load](bugs/lost-side-and-a-lagging-shard.md)
- [A lost side was not built again while a hub spread](bugs/lost-side-while-a-hub-spreads.md)
- [A new bug: a long expression is copied for the task of every shard](bugs/long-expressions-in-many-tasks.md)
- [A new bug: a node with many shards passes its budget when they all catch up or merge at once](bugs/many-shards-at-once.md)
- [A new bug: a query gets a 422 for a disk that fails or is full](bugs/a-bad-disk-blames-the-query.md)
- [A new bug: a query with hundreds of aggregates takes a node far beyond its budget](bugs/many-aggregates.md)
- [A new bug: a query with long texts is refused for the number of its tasks](bugs/tasks-crowd-each-other-out.md)
- [A new bug: a sort on long keys gets a 422 when its runs are merged](bugs/long-keys-fill-a-merge.md)
- [A new bug: a stage with thousands of tasks is refused for its own sake, or breaks the budget](bugs/a-stage-crowds-itself-out.md)
- [A new bug: connections keep more than is counted, and preflights take a busy node beyond its budget](bugs/connections-keep-more-than-is-counted.md)
- [A new bug: many compressed bodies at once take a node beyond its budget](bugs/bodies-inflate-together.md)
- [A new bug: many threads that build long values take a small node beyond its budget](bugs/long-values-near-the-budget.md)
- [A new bug: text is fetched from many shards, or spelled out, before it is reserved](bugs/fetched-text-before-its-reservation.md)
- [A new bug: the tasks of a node with many shards take it beyond its budget](bugs/tasks-of-many-shards.md)
- [A new bug: threads that stand in during calls to the disk take a node over its budget](bugs/threads-for-disk-calls.md)
- [A new replica waited for ever for a voter whose disk had stalled](bugs/feed-waits-for-a-stalled-disk.md)
- [A node changed a folder of another history before it stopped](bugs/files-of-another-history.md)
- [A node holds its own stall against its clients](bugs/own-stall-held-against-clients.md)
- [A node that cannot write, but whose disk passes for well, holds up splits and repairs and is never replaced](bugs/a-node-that-cannot-write.md)
- [A node that gets its vote back waits for a quorum that needs it](bugs/new-voter-waits-for-its-own-vote.md)
- [A node whose folder was emptied while it ran still counted as a durable copy](bugs/files-removed-while-open.md)
- [A node whose own log file blocks stops answering](bugs/log-file-on-a-stalled-disk.md)
- [A note that was cut by whole records could hide a commit, although the log showed the cut](bugs/cut-note-hides-a-commit.md)
- [A power cut just after a Raft snapshot looked like a cut note](bugs/power-cut-after-a-raft-snapshot.md)
- [A power cut while overruled entries were removed looked like a cut note](bugs/power-cut-while-overruled-entries-go.md)
- [A recovered cluster could meet later writes, and go on answering without them](bugs/recovered-voters-never-hear.md)
- [A recovery by a newer version did not stop the nodes of the older one](bugs/recovery-by-another-version.md)
- [A recovery could not always prove that it had found all terms of lost dictionary runs](bugs/lost-dictionary-runs-and-unused-ids.md)
- [A recovery demanded `--roll-back` after a crash that had lost nothing](bugs/needless-doubts-about-a-log.md)
- [A recovery demanded `--roll-back` for a damaged store that it did not need](bugs/damaged-store-that-nobody-needs.md)
- [A recovery dropped an acknowledged write if both the note and an old entry were damaged](bugs/doubt-lost-behind-a-damaged-entry.md)
- [A recovery gave up a dictionary whose terms were intact elsewhere](bugs/recovery-and-damaged-dictionaries.md)
- [A recovery gave up a replica that had lost one side, although the other side held its quads](bugs/recovery-and-a-lost-side.md)
- [A replaced half of the voters and old copies of the rest answered without a write](bugs/replaced-half-and-old-copies.md)
- [A replaced process took the node's address back, for good](bugs/a-replaced-process-registers-late.md)
- [A replica that is late with a commit can still be reported as unreachable](bugs/late-commit-as-outage.md)
- [A request that could not be parsed got an error without a body](bugs/errors-without-a-body.md)
- [A request whose body stalled got its 504 five seconds late](bugs/stalled-body-delays-its-refusal.md)
- [A running node whose folder was moved acknowledged writes that no one folder held](bugs/folder-moved-while-running.md)
- [A second recovery could take a wrong layout from the first](bugs/second-recovery-and-the-layout.md)
- [A second voter waited for a silent member, and stopped the log](bugs/second-voter-waits-for-a-silent-member.md)
- [A setting of billions of years made every request fail](bugs/endless-durations.md)
- [A shard that was damaged alike on every replica stayed out of service, although the log held all of it](bugs/damaged-alike-although-the-log-holds-it.md)
- [N6: a lost shard was not rebuilt although its zone had room, and nothing said why](bugs/n6-lost-shard-is-not-rebuilt.md)
- [A shard whose replicas are all on full disks never moves to the nodes that have room](bugs/all-replicas-on-full-disks.md)
- [A slow node may copy its shards again and again while bulk loads go on](bugs/copying-again-and-again.md)
- [A spill that failed after a stream's first rows gave a 503](bugs/spill-that-fails-in-a-stream.md)
- [A spill to a stalled disk stops the whole node from answering](bugs/lock-held-across-a-stalled-disk.md)
- [A spooled body that could not be read back gave a 503](bugs/body-that-cannot-be-read-back.md)
- [A third recovery, from a damaged log, forgot the first](bugs/third-recovery-forgets-the-first.md)
- [A variable that was not grouped was unbound in `HAVING` and `ORDER BY`](bugs/ungrouped-variable-in-having.md)
- [A voter applied overruled entries from an old copy of a segment, if their term was later than its note's](bugs/overruled-entries-of-a-later-term.md)
- [A voter forgot that it may have lost entries before it had them back](bugs/claim-dropped-during-a-repair.md)
- [A voter that lost its log while it ran was no stand-in, and an acknowledged write was lost](bugs/log-lost-while-running.md)
- [A write vanished without an error if the logs that had it were both shortened and overwritten](bugs/log-that-is-shortened-and-overwritten.md)
- [A zone that was recovered again from a damaged log answered without later writes](bugs/recovered-again-from-a-damaged-log.md)
- [A shard's last replica was refused the entries that its zone had kept](bugs/last-replica-refused-the-kept-log.md)
- [All writes wait 2 s for a voter that does not hear the leader](bugs/writes-wait-for-a-deaf-voter.md)
- [An administrator's load calls that stall get everybody else a 429](bugs/stalled-calls-of-an-administrator.md)
- [An error about a node's own folder named no path](bugs/error-without-a-path.md)
- [Behind nginx, a streamed answer whose node died arrived as a whole one](bugs/streams-over-http-1-0.md)
- [Deleters and bulk loads starved a Graph Store write](bugs/graph-writes-starved-by-deleters.md)
- [Files that were cut or lost whole were given up, although their contents were intact](bugs/recovery-and-whole-files.md)
- [Newcomers whose disks are nearly full get votes, and all writes stop](bugs/votes-for-nearly-full-disks.md)
- [Old disks answered without a write, beside a running node that had been retired and had joined again](bugs/old-disks-beside-a-returned-node.md)
- [Old disks went on beside newer nodes that had lost their layouts](bugs/newer-node-without-its-layout.md)
- [Old nodes could stop before a recovered one had heard of their later writes](bugs/old-nodes-stop-before-they-answer.md)
- [One click in the workbench applied an update twice](bugs/workbench-sends-an-update-twice.md)
- [One read error at a start could hide the only replica that had a write](bugs/read-error-hides-the-last-replica.md)
- [Overruled entries in an old copy of a segment could still pass for committed](bugs/hint-vouches-for-overruled-entries.md)
- [P37: on nine to seventeen nodes, the loss of one shard could stop all the others](bugs/p37-nine-nodes-and-a-lost-shard.md)
- [P39: a node that cannot spill gives a 503, although every shard is in reach](bugs/p39-a-node-that-cannot-spill.md)
- [P6: a voter whose note was gone took a short log for a whole one, and an acknowledged write vanished](bugs/note-that-is-gone.md)
- [Power cuts, and damage that had been repaired, were taken for lost entries](bugs/crashes-taken-for-lost-ends.md)
- [Racing Graph Store writes got statuses that fit no order of their commits](bugs/statuses-of-racing-graph-writes.md)
- [Reports on the cluster are outside the memory budget](bugs/reports-outside-the-budget.md)
- [Retiring one voter right after another could be refused for want of a third zone](bugs/retirement-refused-between-two-votes.md)
- [Short calls of a load take much memory that is not counted](bugs/short-calls-of-a-load.md)
- [The dictionaries of loads outrun their merges](bugs/dictionaries-outrun-their-merges.md)
- [The last write vanished without an error if both the log and its note were cut off](bugs/logs-and-notes-that-are-cut-off.md)
- [The last write vanished without an error if the ends of both the log and its note were damaged](bugs/note-and-log-end-in-damage.md)
- [The room that was held for one large write could stop all writes for good](bugs/held-room-fills-the-disks.md)
- [The test of a cycle's estimate failed by chance](bugs/sampled-estimate-test.md)
- [Two lost object sides were not built again while a hub spread](bugs/two-lost-object-sides-while-a-hub-spreads.md)
- [Voters that had lost their notes went on without their last entries](bugs/lost-notes-hide-lost-entries.md)
- [`--endpoint` with parameters made a command use another graph](bugs/endpoint-with-parameters.md)
- [`SERVICE SILENT` hid that a sound endpoint refused hexad's own `VALUES`](bugs/silent-hides-a-refusal-of-our-values.md)
- [Five defaults of the commands lost data](bugs/commands-that-lose-data.md), and [five gave away data or tokens](bugs/commands-that-leak.md)
- [`hexad cluster up` hangs, and starts nothing, if one node's disk has stalled](bugs/launcher-beside-a-stalled-disk.md)
- [`hexad recover` asked for no `--roll-back`, once voters without their logs had been started](bugs/lost-log-that-a-start-hides.md)
- [`hexad update` said that nothing changed when it was sent again during an outage](bugs/update-sent-again-in-an-outage.md)
- [`recover --undo` dropped acknowledged writes unasked on a machine without a voter](bugs/undoing-without-a-log.md)
- [`recover --undo` passed over the nodes that had been retired since the recovery](bugs/undoing-and-retired-nodes.md)
- [A damaged folder stayed until the zone's other shards next flushed](bugs/damaged-folder-waits-for-a-flush.md)
- [N10: the alerts paged nobody when everything was down, and the launcher's logs grew without limit](bugs/n10-alerts-miss-what-vanishes.md)
- [N8: overload used up the open files](bugs/N8-open-files.md)
- [N11: a backup on S3 ended at one passing fault](bugs/n11-s3-faults.md)
- [A deleted built-in prefix returned after a restore](bugs/deleted-prefix-returns.md)
- [An empty cluster's backup became the latest](bugs/empty-backup-becomes-the-latest.md)
- [A restore used commit numbers again](bugs/restore-reuses-numbers.md)

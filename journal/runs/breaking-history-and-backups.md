# Trying to break history, large updates, backups and search

Local clusters of 1 to 9 nodes, mostly of 128 MiB, were compared with a model in Python. No write was lost, no request got a 500, and no hidden triple or graph name leaked.

## Found

1. **After a restore, a commit number names two snapshots.** Numbers begin again. A mirror at `after=38` gets a 400 at first, and once the new cluster has passed 38, a 200 with a wrong patch: it kept a lost triple and lacked 27. `at=38` gives other data. The manual says that this never happens.
2. **The log is silently incomplete for limited tokens** if a commit has over 1,024 graphs. Of 3,000, its own author sees 1,024 with `more_graphs: false`, and `--graph` finds the commit for 4 of 12 of them. 8 of 12 tokens for one graph each saw an empty log. The manual says that such a commit says so, and passes every `--graph`.
3. **An empty cluster's backup becomes the latest** in a place that holds another cluster's. A plain restore then loads 0 triples and exits with 0. The earlier backups are still listed.
4. **A partial revert blocks the whole one.** A limited token that reverts an administrator's `DROP ALL` gets its own graphs back. The administrator's revert is then a 409, even after that revert is reverted.
5. A built-in prefix that was deleted is back after a restore.
6. A token that reverts its own write to a graph that it may write but not read is told that the commit "has changed no triple".
7. A limited token's log shows who ran `DROP ALL`, even if only hidden graphs had triples.

The manual does not say that a revert of a commit that changed nothing gets a 400, or that a revert deletes a triple which a later commit inserted again. `through=0` gets a 400, although `after=0` is allowed.

## Held

- About 1,100 random commits: edits, loads, releases, drops, `COPY`, `MOVE`, `PUT`, blank nodes and reverts. After each, patches, counts, search, paths and `DESCRIBE` were checked, now and in the past, at random with a limited token. There were 38 kills, 11 lost disks, growth, tags, expiring history, and runs that forced small updates to go the way of large ones.
- 7,200 concurrent writes and reverts, replayed one by one. No revert went over a later change.
- Updates of 120,000 triples: with keys, timeouts, conditions, cut gzip, further operations, limited tokens and rivals, and their reverts. A revert of a `DROP ALL` of 963,000 triples.
- 74 large updates and reverts with keys, beside a small writer and a mirror, through 21 kills and pauses. Each was applied once.
- 325,000 quads with bands, splits and tags, through growth, five incremental backups, a restore onto another size, and a recovery from one zone.
- Backups beside writers, three at once, and with nodes killed or paused. Restores with nodes killed, and two at once. All 12 damaged backups were refused, and a further backup mended 6 damaged files.
- Search with and without its index, and filters on text, over 22,000 awkward Unicode strings. Bands that race with a first write. Folders of the previous binary.

## Not tried, and mistakes

S3, OpenID Connect, the upgrade from format 13, and a restore into a cluster with other bands were not tried. The random runs had no bands, since their samples were refused.
Three alarms were the tests' own faults: integers spelled in two ways, a load's number taken from a later query, and a count that forgot a revert.

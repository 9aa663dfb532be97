# The leads J96, J98, J99 and J101 to J108

These are failures that were never explained, and things that nobody had tried. Those that could lose data or answer wrongly were tried on real processes of debug builds, on a busy machine. **None showed a bug.** Each run was made once, and was short.

| lead | what was done | verdict |
| --- | --- | --- |
| J96: relatives of the race between a purge and a split | Three runs of a recorded check that replays every write in another SPARQL engine, 150 s each. Purges ran in a loop beside splits, growth, hubs, backups, and emptied and old disks. The nodes' logs were copied out as they came. | Not reproduced in 10,500 commits and 40,000 reads, and no node panicked. Only about 30 purges were begun, and three were seen to end. The first race needed over 60, so this is weak evidence. |
| J98: slow `stormy-move` and `disk-storm` | Both, with the checker on six nodes. | Each took under 50 s, with no violation. Thirty nodes were not tried. |
| J99: a node ended without a log | No node ended unasked in any run here. | Unsettled, since nothing of that case was kept. |
| J101: 504s in a rolling upgrade | Seed 7301, from 0.2.0, at a lower rate. It gave 48 504s and a 503. | Explained. The checker gives 2% of its requests a `timeout` of 1 to 20 ms, and all 49 had ended within 40 ms. The main job got none. The requests without a reply were not traced; nodes are killed in that run. |
| J102: seed 111005 failed on repairs | That seed, with `damage-every-replica` straight after a split. | No violation, and all was repaired. That fits the blame on the checker, but does not prove it. |
| J107: `SERVICE` with subqueries | 7,677 random queries with subqueries, groups, limits, `MINUS` and `EXISTS` inside a `SERVICE`, and joins and subqueries around it. Each was compared with the same pattern under `GRAPH`. | All agreed, and half had rows. The terms were IRIs, and the endpoint was hexad. |
| J107: JSON-LD and `--lenient` | `tests/json_ld/run.sh 10000 1070000` | No fault. |
| J107: random queries | `differential` from seed 107000, with 6,000 answers a test. | Its first eight tests held, `bands` among them. The time ran out for the others. |
| J107: membership and recovery | No new hunt. | Open. |
| J103, J104, J105 | Not tried. They are about time and memory, mostly on 99 nodes or more. | Open. |
| J106, J108 | Not tried, but for purges as above, and old disks with TLS. They name no failure. | Open. |

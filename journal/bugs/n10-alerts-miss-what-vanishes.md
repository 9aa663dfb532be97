# N10: the alerts paged nobody when everything was down

The rules compared sums of the nodes' series with a limit. A node that is down has no series, a sum of nothing is nothing, and so the worst outages matched no rule.
Likewise the count of 500s did not exist until it was 1, and `increase` saw none.

- The cluster and its leader are now watched with `absent`.
- For shards we first thought of looking back for series that have ended. But a split ends a shard's series too, and the alert would clear when the window passed.
  So voters list the layout's shards, and the rule takes the leader's list. Without a leader, another rule pages.
- The statuses that the rules use are counted from 0. A 500 before the first scrape is caught as a series that is new and not 0. Any 500 or panic now pages.
  One is still missed if a node restarts and is back at its old count between two scrapes.

`promtool test rules tests/alerts.yml` has each case. Six of its expectations fail with the old rules.

## The launcher's logs

They grew without limit, and fastest in an overload, when every query is slow. The launcher has ended by then, so the node's logging thread rotates the file at 16 MiB and keeps one older file.
It copies and truncates, because the file is also standard error, where an abort leaves its last words.

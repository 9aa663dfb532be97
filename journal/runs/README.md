# Runs

Measurements and checks as they were made, each with its commit, the failed ones too. They describe the code of their day; [the manual](../../docs/performance.md) has the latest figures.
Give a new run a file of its own, and a line here.

- [Benchmarks on one machine](benchmarks.md), against earlier builds, Virtuoso and QLever
- [1,000 nodes on 40 machines](scale.md), and [the arithmetic that carried them to 40 billion triples](capacity.md)
- [Hubs, long chains, slow shards, hogs and overload](stress.md)
- [The verdicts on each promise](verdicts.md), from 3cbfda1 to ddd9dbb, and [the checker's earlier runs](checker.md)
- [The promises, checked after format 13 and the safe defaults](check-of-format-13.md), and [after the new query path](check-of-the-new-query-path.md)
- [The promises, checked after format 14](check-of-format-14.md), with overload and failover on six nodes and on 99
- [The promises, checked after history, counts and search](check-of-history-counts-and-search.md)
- [The promises, checked after format 15 and the purge](check-of-format-15.md), with upgrades from each earlier format
- [The promises, checked after hedged calls and derived structures](check-of-hedged-calls.md)
- [The promises, checked after the closed rules](check-of-the-closed-rules.md), with rolling upgrades from 7c73128f
- [The last checks of format 16](last-checks-of-format-16.md)
- [The verdict on each promise in format 16](verdicts-of-format-16.md), and those that were not checked
- [The promises, checked after running ahead and own commit numbers](check-of-running-ahead.md), with TLS and overload
- [Looking for wrong answers in the caches, direct calls and new operators](review-of-caches-and-direct-calls.md)
- [Trying to break history, large updates, backups and search](breaking-history-and-backups.md)
- [Needless refusals, and an attempt to break three closed rules](needless-refusals.md)
- [What a query costs after direct calls](cost-after-direct-calls.md), on 399 nodes and on six
- [40 billion triples on 399 machines](forty-billion.md), and [the check after it](check-after-the-first-full-run.md), with the timed seeds
- [40 billion triples again](forty-billion-again.md), where the load collapsed
- [What hedged calls, derived structures and fewer syncs cost six nodes](cost-of-hedged-calls.md)
- [The two smaller clusters](small-clusters.md), in six runs
- [The full size with version 0.3.0](full-size.md), and what 240 billion triples need
- [Where the time goes](where-the-time-goes.md), on 39 machines and at the full size
- [A machine's share of that, on 18 machines](a-machines-share.md), merged, with faults
- [A thousand small nodes again](thousand-nodes-again.md), where the main job collapsed
- [Overload, floods and three rarer faults](overload-on-six-and-99.md), on six nodes and on 99
- [The main mix with writes](main-mix-with-writes.md), against bca937f, and what history costs
- [A billion triples in one replica, and updates of 100 million](one-billion.md)
- [Six nodes at 1096c3e](six-nodes-1096c3e.md), against bca937f, the first version and Virtuoso
- [What a query costs](cost-of-a-query.md), against every target
- [The figures against bca937f](against-bca937f.md), as the manual gave them before version 0.3.0
- [Fresh seeds for the simulated tests of the log and the node](fresh-seeds.md)
- [The raw reports and plots](results)
- [What the closed rules cost](cost-of-the-closed-rules.md), and [how many sound requests they refuse](needless-refusals.md)
- [The recorded check of datagrams, extra replicas and star files](recorded-check-of-datagrams-and-extras.md)
- [The recorded check with power cuts and disordered datagrams](recorded-check-of-power-cuts.md), with the audit, tables and deletes after purges
- [Six nodes at version 0.3.0](six-nodes-at-0.3.0.md), beside 7c73128f
- [What the fixes after 0.3.0 cost the main job](cost-of-the-fixes.md)
- [Ten billion triples on 99 machines](ninety-nine-machines.md), before and after the work on speed, with each target and what stands in its way

# J6: checks that nobody ran

Status: tried

**How it showed.** Two patterns of tests/tests/simulation/plant-bugs.sh no longer matched the source, and CI ran neither that script nor crates/checker/old-seeds.sh.

**Fix.** The patterns are mended, and CI runs `plant-bugs.sh --patterns`, which fails if one stops matching. That takes seconds. `no_attempt_check` was planted again, and 15 of 200 seeds caught it.

**What is left.** The other ten were only matched, and not built and run. Of the old seeds, CI runs only 5008, since the others would take it over 40 minutes; docs/promise-list.md has their latest verdicts.

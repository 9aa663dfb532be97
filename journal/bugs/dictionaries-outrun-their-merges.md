# The dictionaries of loads outrun their merges

Status: fixed

Found by: a developer hunting for breaches of the memory budget.

**How it showed.** As a variant of [K6](k6-small-loads-use-up-open-files.md). A confined client had forty loads add a dictionary each, and aborted them. Each dictionary stayed as a run, with its open file and its
memory, and another client's commit was told to wait for merges that nobody had begun.

**Cause.** Only a load's commit waited for a replica with too many runs, and a dictionary joins its shard before the commit. Besides, merges began after a flush or a move of the horizon, and adopting a load's files need bring neither.

**Fix.** The adoption of a load's terms now waits as its commit does. A replica begins its merges when a load leaves it with many runs, and whenever it tells a load to wait.

**Cost.** One more round trip for each shard in which a load has new terms, or a second if a holder of its files has just fallen silent.

**Tests.** replicas: `dictionaries_that_one_client_keeps_adding_hold_up_no_other_load` and `terms_wait_for_the_merging_of_earlier_loads`. Both fail without the fix, and pass on eight seeds.

**Attempts to break it.** A tester ran 100 loads, 20 to 40 at once, on paused and resumed nodes of 128 MiB, and all were exact. Four runs with 1,024 open files, 16 shards and 30 loaders did not end in the time allowed, on a busy machine, so their data was not checked. They made progress: 28 loads in 100 s, against 9 on 1b3696b.

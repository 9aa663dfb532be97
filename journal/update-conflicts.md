# What an update has read

**Problem.** A `DELETE/INSERT WHERE` runs on a snapshot, and the log refuses it if anything that it read has
changed since. The obvious reads are its triple patterns. But the second pattern of
`<paper> :author ?a . ?a :count ?n` matches every `:count` in the store, and curators write those a hundred
times a second. Any update that takes longer than the gap between two writes then never commits.

## Options

1. **Patterns as written.**
2. **Narrow each pattern to the values that its variable can take**, found by a small extra query at the same
   snapshot (`update/reads.rs`): `?a :count ?n` is read only for the paper's authors. Either always, or only once
   a first attempt has met a conflict.
3. Have the engine report every key that it sought. That is exact, paths included, but it ties isolation to
   every operator and plan, and ships the keys of every query stage. Not built.
4. Locks. A paused node would hold up writers. Not built.

Commit d413776 has 1 and both forms of 2 behind a variable. Three nodes on one otherwise idle 8-core VM, beside
50,000 triples/s on the same two predicates; two VMs, one run each (VM speeds vary):

`cargo test --release -p hexad-tests --test large_updates -- --ignored --nocapture stream`

| reads | quick update, median of 200 | update with 100 ms of work, 20 of them |
| --- | --- | --- |
| as written | 1.6 and 1.8 ms | **none committed** |
| narrowed after a conflict | 2.1 and 2.0 ms | all, median 216 and 222 ms |
| always narrowed | 1.9 and 1.7 ms | all, median 104 and 106 ms |

I first chose "after a conflict", expecting the extra queries to weigh on the quick updates. They do not: they run
beside the main query. Waiting for a conflict only makes a slow update run twice. So we always narrow, which is
also less code. The quick column alone would have said that no narrowing was needed.

**What still starves.** A read stays wide if its variable has more than 1,000 values, or comes from a property
path or a computed `BIND`. Such an update gets a 409 while its predicates are being written without pause.

**Why to trust it.** A read that is too narrow loses updates silently. `reads/tests.rs` makes 4,000 random
patterns, changes only quads outside their reads, and demands the same answer from spareval. Three deliberate
mistakes (narrowing inside a `LIMIT`, narrowing an `OPTIONAL` from outside its left side, forgetting that
`GRAPH ?g {}` reads whether graphs exist) were each caught, though one only at pattern 3,077.

## Smaller decisions

- **Later operations see earlier ones** through an overlay, whose terms must be numbered first by a commit of
  their own. The same reads pick the changes that the operation can see; mostly there are none, and no such commit.
- **`DROP` is a clear, not a list of deletes.** A graph of 10 million triples went in 2 ms, on nodes with 128 MiB
  that never passed 57 MiB (the other test of `large_updates`). `COPY`, `MOVE` and `ADD` do list their triples, so
  that graph gets a 422 from them: a commit must fit in memory.
- **A failure may be the echo of a success.** `CREATE GRAPH <g> ; INSERT …`, sent again under its key, fails on
  the graph that it made itself. So before a keyed update is refused for what it found, the log is asked about the key.

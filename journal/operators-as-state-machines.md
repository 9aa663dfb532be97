# Operators as state machines

**Problem.** Each operator was a boxed `async` stream that polled the one before it and took the worker's whole `Context`. So operators could not run without a worker, any
of them could wait anywhere, and a long pipeline was a deep recursion that needed a guard on the stack.

## Options

| | |
| --- | --- |
| Plain functions from a batch to a batch, for small calls only | Every operator would exist twice, and a hub's output has no bound. Not built. |
| Operators that push into the next | A pause in the middle of a join must unwind through all of them. Not built. |
| **A step that says what came of it:** rows, work done, starved, blocked or done | Built. One [loop](../crates/exec/src/operator/driver.rs) carries batches, pays for work and waits. |

Operators see a `Site` (the store, the dictionaries, the core) and its `Workspace` (memory and progress), and import nothing of `worker`. The guard on the stack is gone.
Two kinds of work still pause inside `async` code that the driver awaits: `SERVICE` and the graph algorithms, through [an adapter](../crates/exec/src/operator/coroutine.rs), and a sort's
writing of runs. They pause deep in nested loops, and cutting those into steps would gain nothing.

**One mistake.** The shared reader of text hands out rows, and a row finds a column by a search among all. Hashing the terms of 260 columns thus became quadratic, and took 24% of the
test with the widest rows. It showed as a time-out on a busy machine, beside two others that were only the machine. Profiling old and new side by side told them apart.

## Leaner batches

- Rows that are already their own sorted keys, as in a look-up or a star, need no groups and no gather. A test that removes no row passes its batch on.
- The rows of a key are paired four at a time, without a loop whose end cannot be predicted. Weights are multiplied in place.
- The codec packs small columns on the stack and reads them in place. The bytes are the same.
- A fetch of text tells dense ids apart with a ranked bitmap in place of a sort, and routes each different id once in place of each row.

## What it all gained

CPU of six nodes for a query, in ms, with 10 million triples, one query at a time and idle work included. The builds are 873f0205 and the same with the [cache of text](cache-of-text.md) and all of the above,
both without LTO. They ran at the same time on the same four cores of a machine whose load was over 100, so every figure is several times too high, and one pair says little.

| | before | after | ratio of the sums |
| --- | --- | --- | --- |
| look-up | 2.0, 2.4, 2.9 | 1.8, 1.8, 1.6 | 0.73 |
| compound star | 2.1, 2.6, 3.3 | 3.3, 2.0, 2.2 | 0.93 |
| gene to trials | 12.8, 9.9, 8.5 | 11.7, 9.0, 10.6 | 1.00 |
| gene to disease | 7.6, 6.9, 5.7 | 6.9, 4.2, 7.9 | 0.94 |
| evidence count | 15.1, 18.3, 17.7 | 14.6, 11.4, 17.0 | 0.84 |
| all paths | 45.6, 36.0, 41.8 | 35.8, 27.5, 44.1 | 0.87 |

Only the look-up was cheaper in all three pairs. **The chains are far from half.** No change's own gain in CPU is known, and allocations were not counted: the machine has no
counter of instructions, and the server crashes under Valgrind, where `rustix` reads the auxiliary vector.

## What remains

- **Fusing a chain's last hop takes another plan, and not only another operator.** In the evidence count, 6,346 rows expand to 63,630 on the papers' shards. All are shipped to the
  trials' shards for a test of type that removes none, and are counted there. An exchange lies between expanding and testing. With the class's bitmap on the papers' shards, expanding,
  testing and counting would be one pass, and about 1,400 rows would travel. At 40 billion triples that bitmap is too large to send with each query.
- The profile of that query is flat: copies 3.8%, the groups' table 3.4%, `Scan::next` 3.2%, searching blocks 2.9%, pairing 2.8%, and the kernel 23%. So seeks were left alone. They weigh
  more [at 100 million triples](query-profile.md). Groups could use dense ids as joins do.
- Each task still makes an `AttemptState`. By reading, a pattern still allocates about ten times for a batch: its keys, layers, hits, visits, columns and output.

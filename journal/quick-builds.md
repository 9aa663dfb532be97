# Quick builds

**The problem.** The README's first command took ten minutes on 32 cores, and the build of the tests took 4,040 CPU seconds.
`nm` showed 844 copies of tokio's task harness in the binary. `cargo build --timings` showed that a test file of 97 lines took nearly as long to compile as the whole crate `node`.

All figures are CPU seconds of `rustc`, from single runs on a machine with 40 to 130 threads waiting for its 32 cores. The same crate varied by a third between runs, and wall times meant nothing.

## One type of task

`Tasks::spawn` boxed its future, but kept its type. Tokio compiles its harness for each type, for two schedulers, and for the boxed and the unboxed case, and the background pool's wrapper doubled that.
Now the future and its output are both boxed as trait objects. The box of `()` needs no allocation, and any other output costs one.
Boxing only the future would have left a harness for each type of output, and a channel for the output would have added a second wake-up. Neither was built.

## Futures that are compiled once

The body of an `async fn` is compiled in the crate that polls it, even if it has no type parameters. So the server, and each test binary that started a node, compiled the node's start, its updates and the coordinator again,
and parts of the coordinator once more for each type of `AnswerSink`. `Bootstrap::start`, `Node::write`, `Node::update_graph` and `Engine::run` now box their futures in functions without type parameters.
The coordinator sees its sink as a trait object, which costs one allocation for each batch of rows.

| dev profile | before | one type of task | and boxed entry points |
| --- | --- | --- | --- |
| `log` | 62 | 45 | not changed |
| `exec` | 82 | 74 | 102 |
| `node` | 150 | 101 | 172 |
| `server` | 202 | 127 | 83 |
| the binary | 66 | 52 | 52 |
| the test `simulation` | 232 | 157 | 95 |
| the test `cells`, one of six like it | 93 | 46 | 8 |

The second change moves work into `exec` and `node`, so it gains for the tests, and little or nothing for the binary alone. Its column was measured under the highest load: `load`, which it does not touch, went from 34 to 44.

Optimised without LTO, the binary went from 39 MB of code in 87,700 functions to 32 MB in 64,000, and from 844 harnesses to 80. Libraries and the benchmark's client call tokio themselves.

**Queries are no slower.** Two clusters of six nodes, from before and after both changes, ran at the same time on the same eight cores, with 2 million triples and 100 queries/s of the main mix, and without LTO.
In each of six rounds of 15 s the new one took 1.5 to 4.4% less CPU: the medians were 11.7 and 11.3 ms a query. The fully optimised builds were not compared.

## The profile `quick`

In `release`, `node` is one thread of 140 s, and the whole-program pass is another of 406 s. `quick` is `release` with `lto = false` and 16 units of code. It takes no less CPU (1,860 s against 1,650), but has no long thread.
[Whole-program optimisation saves a tenth of a query's CPU](short-queries.md), so `release` keeps it.

## Wrong guesses, and what is left

- We meant to merge the six small test binaries of `node`. After the second change they took 8 to 18 s each, so that would have gained little.
- The largest item now is drop glue, 5 MB in 20,700 functions, which `rustc` copies into each unit of code. Sorting (130 stable sorts) and B-trees are 1.4 MB each. None has a single cause.

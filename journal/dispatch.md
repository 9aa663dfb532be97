# The planner sees no node

## The problem

One slow node holds up every query that touches it, and the only remedy is to run the whole query again. To hedge one call, or to
choose a replica for each task, there must be one place that turns a shard into a node. There was none. The planner held the attempt's
`Context`, and through it the routes, the worker and the network. It built seven kinds of message itself, chose receivers by cell,
and kept each node's traffic. So it could not run without a cluster either.

## The design

The planner is now given four things, and no `Context`:

| | what it has | what it hides |
| --- | --- | --- |
| [`Dispatch`](../crates/exec/src/dispatch/mod.rs), with `Estimator` and `Committed` | stages, estimates and copies, all by shard | routes, cells, messages, epochs |
| `ShardLayout` | hubs, format, commit, and which shard owns an id | members and replicas |
| `Resources` | memory, thresholds, checkpoints | the node's `Env` |
| `dyn Site` | what any operator has, for the steps that run on the entry node | the `Share`, which led to the `Env`, and the `Layout`, of which one operator wanted the hubs |

The three traits differ in what may be done with a request:

- An `Estimator`'s counts only steer the plan, so any replica could give them. The exception is `anchor_id`, which must be exact.
- `Committed` has the shortcuts that know nothing of an update's earlier operations. `Dispatch::committed` gives `None` under an
  overlay, so a new use of them cannot forget to ask. This replaces the planner's three looks at the header.
- `Dispatch::run` is the only request that leaves state on shards that an answer depends on.

The census moved to `dispatch`, since it is all about who keeps a count and how that travels. A stage's `Usage` names nodes, so
the dispatcher acts on it, and hands on only totals (`Spent`). The query's dataset is now worked out before the planner exists,
which used to write it into the header.

The compiler keeps the boundary by private fields: the planner could still name `Context`, but has no way to get one.

## What was not chosen

None of these was built or measured.

- **A type parameter in place of `dyn`.** It would reach every `impl Planner`. With `dyn`, stages and estimates cost no more, as their futures
  were boxed already. The other requests, such as receiving the last rows or asking the census, now take one allocation each.
- **One trait for everything,** with `checkpoint` and `tuned`. Those are called at every step, and ask nothing of a shard.
- **A crate for the planner.** That is the tightest boundary, but `physical`, `rows`, `operator` and `budget` would have to become public first.
- **A `Repeatable` or `Pinned` mark on each task, now.** Nothing would read it before single calls are hedged, so no test could show it
  right. And it cannot replace the checks for an overlay: those say that a shortcut would give a wrong answer the first time.

## What the simulation shows

With the same seeds, the simulation printed the same before and after: the tally of `the_promises_hold_under_faults` for seeds 0 to 95
(23,019 queries and 19,027 updates that succeeded), and all 3,100 lines of its log at `RUST_LOG=trace` for seeds 0 to 3.
Scrambled plans draw a random number in each call of `tuned`, so those calls had to stay in their order. That is why
`estimate_within` is not a case of `estimate`: only the second asks whether it may call directly.

**One seed no longer replays every time, and the cause is not known.** Seed 1 of `with_bands_the_promises_hold_for_writes_loads_and_recoveries` gave the same log in
all 132 runs before the change. After it, 68 of 72 runs gave that very log. Each of the other four left it at about 25.4 simulated seconds,
and went on in its own way. All passed. Of six runs of all 24 seeds, three had another tally after the change, and none before.
The new code reads no clock, address or unseeded random number, so it may only have exposed one that was there. Turning off address randomisation did not help.
Untested suspects are the caches with unseeded hashers (`engine/constants.rs`, `scheduler/src/admission.rs`), and the simulated disk's `FileId`, which is an address and can be used again.
On 1d50e12e it could not be shown again: 60 logs of that seed, 24 of the seeds 0 to 2, and four tallies of all 24 were each the same. `FileId` is not the cause, since it is only compared with that of a file that is open.

The change gains no speed, and its cost was not measured. It adds about 350 lines, and 420 of tests.

## What was left of this step

[Hedged calls](hedged-calls.md) have since settled the first four.

1. **Replicas are still chosen once for an attempt,** by `node/src/query/routing.rs`, and `engine/attempt.rs` makes the header and the cells from them.
   `dispatch` only looks them up. To choose, it needs each shard's serving replicas, which its `Layout` has, and the order of preference, which `routing.rs` has.
2. **`Header.routes` is still on the wire, and `worker` reads it,** because tasks push rows and fetch text among themselves. A task on another replica needs
   a header whose routes name that replica for its shard: `Context::is_here` and the inboxes go by them.
3. **Three kinds of call leave the entry node without passing `dispatch`:** `FindTerms` and `Intern` in `engine/constants.rs`, and `TermsOf` for the
   answer's text and for the operators that the planner runs on its `Site`.
4. **A task's type does not yet say whether it can be repeated.** The place for it is `Work` in `dispatch/stages.rs`, which has all that decides it:

   | a task is pinned by | seen in |
   | --- | --- |
   | rows that were pushed to its node | an `Input` with any `due`, or a relation with `held` parts |
   | an overlay | `Task::overlay` |
   | visited sets and loaded graphs | `Op::Graph`, `Source::Seen` |
   | `SERVICE` | `Op::Call`, `Op::StrictCall`, also inside `Nested` and `Union` |
   | temporary ids, which each node numbers | the ids in its rows and constants. Those that it makes show only in its report's `Usage::epochs`. |
   | rows that it pushes when its reply is full | only its report's `sent` |

   The last two cannot be known beforehand. So a second run must be told to fail where it would push or intern, and that is a change on the wire.
5. **Two checks for an overlay remain outside the planner:** the anchor in `engine/constants.rs`, and the text that `worker/brought.rs` sends along.
   `planner/test_here.rs` asks `committed`, but nothing would stop it from making an `Op::Test` without asking.

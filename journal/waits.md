# A query says what it waited for

## The problem

The second run at full size ended with "every class's median is two to four times that of the first run, and we do not know why". On 39 machines the limits failed while five cores in six were idle,
and nobody knew why either. A profile shows only what busy cores do. A query's time is spread over dozens of calls on as many nodes, of which most overlap.

## The design

A request has [an account](../crates/runtime/src/waits.rs), which every task that it starts inherits. **A wait is charged for its length, less whatever was charged meanwhile.** That one rule gives the critical path without a list of spans:

- Of a hundred calls at once, the first is charged for the time that all took, and the last for the time that it was alone.
- A wait within another is charged first. So a call is not blamed for the time that its reply then waited for a core.
- What nothing has claimed is `work`. The parts always add up to the whole.

The handler of a query's call has an account of its own, which follows the reply in about 15 bytes. The caller divides the call's charge as the handler's time was divided, and calls the rest `network`.
That nests, so the longest wait behind a head or a relay still names its own node. It all happens in the transport, so a new kind of call needs no code.

## What was not chosen

None of these was built.

- **Spans, exported to a collector.** They would show everything, but a query has up to 180 messages, and the slow ones cannot be sampled beforehand.
- **A field in each report.** Text, statistics and constants have no report, and their replies' shapes are frozen.
- **Each node's own histograms of waits.** They cannot say which waits overlapped, or which fell on the slow queries.

## What went wrong

At first a connection's task inherited the account of the query that had dialled it. In the simulation the peer's side of the connection is started from that task, so a peer's waits were charged to the caller.
A test of format 16, in which no account may travel, caught it. Connections now start without an account.

## What it cannot tell

- `network` includes the time until the peer's thread runs. On a virtual machine that is often the host's doing, and only the machine's stolen time shows it.
- Computing that overlaps a wait counts as the wait.
- If a wait ends during a later one, it can take time from before that one began. The later one is then charged too little, and the rest counts as `work`.
- A call names its direct peer if it is never answered, even if that peer waits for another.
- Updates have no such breakdown. `hexad_write_step_seconds` has their steps.

Its cost was not measured by itself. It adds an allocation for each call, and a few readings of the clock.

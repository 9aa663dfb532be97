# The cause of an error is a type

## The problem

Whether a client got a 429 or a 503 depended on five pieces of text, which were matched with `==`, `starts_with` and `contains`:

| text | who read it | now |
| --- | --- | --- |
| "it cannot spill" | the query's router, and its attempts | `Cause::CannotSpill` |
| "its queues are full" | the router, and a write's look-ups | `Cause::QueuesFull` |
| "it has not yet applied commit" | the same two | `Cause::Behind` |
| "the commit log has no leader …" and "… could not be reached in time" | `late_log.rs` | `Error::LogUnanswered` |

Rewording a message, or quoting it in another, changed the decision, and the compiler said nothing. The benchmark also counted refusals by messages that began with "429";
it now keeps the status.

We looked for others in three ways: every test of a string against a constant, every constant that is a sentence, and every pattern that binds an error's text.
The rest only print the text or add to it. The loader, the command line and the workbench already went by statuses and headers.

## Options

**For an unreachable node,** about thirty places give a reason. A variant for each would name many things that nothing tells apart. So `Cause` has one for each reason that a decision
depends on, and `Failed(String)` for the rest. `Cause::is_overload` has no wildcard, so a new variant must say which side it is on.
`CannotSpill` first held a `Box<Error>`. That makes the type recursive, and lets a peer's bytes choose the depth of the decoder's stack, so it holds the text.

**For the log,** a cause inside `Error::Unavailable` would have kept every `Unavailable(_)` pattern right, but changed over fifty places to tell three from the rest.
A variant beside it follows `Exhausted` and `Crowded`. Its price is that a pattern can forget it. Six patterns in the product needed both, and `Error::is_unavailable` is for those.

## What it changes

No message and no status. No stored type holds an `Error`, so only the wire changes.
The router's test now also fails a query with each of the three old texts inside `Cause::Failed`, and expects an outage. With one `contains` put back, it fails.

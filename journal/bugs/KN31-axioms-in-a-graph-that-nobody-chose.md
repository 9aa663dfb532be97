# `infer` gave fewer rows if the ontology was in a named graph

**Found by** the project itself (KN31), the independent test at a biobank (US8) and the test with outside programs (OS9).

**How it showed.** The axioms came from the default graph unless somebody named others. The only hint was a header, if no axiom at all was found and the answer was not streamed. Updates and `/mcp` dropped even that. One mistyped name among several `axioms` gave no hint either.

**Cause.** A default that could be wrong was never checked.

**Fix.** `node/src/inference/choice.rs` checks the choice, on the one path by which queries, updates and `/mcp` get their axioms.

| who chose | check |
| --- | --- |
| nobody | No named graph that the client may read has axioms. The refusal names up to ten, and the audit's record has them. |
| the request | Each of its names or prefixes has a readable graph with axioms. |
| the operator | None, so no writer can keep others' requests failing. |

Taking the axioms from all graphs was the other way. Then whoever may write one graph could change everybody's answers.

An update that nobody chose for counts the axioms' predicates in all readable graphs as read, so it sees those of its own earlier operations. If no axiom is found at all, updates and `/mcp` now give the warning too.

**Cost.** One small query whenever a node reads the axioms again, for each set of rights. The outcome is kept with the ontology, since the same writes outdate both, so a query by cached axioms still runs ahead.
Programs that sent `infer` without `axioms` to a store with axioms in a named graph now get a 400, until the operator sets `http.axiom_graphs`.

**Tests.** The four of `tests/tests/reasoning/choice.rs`, which all fail with 14e1b461. Three older tests asserted the short answer, and [were replaced](../replaced-tests.md#the-graphs-of-the-axioms).

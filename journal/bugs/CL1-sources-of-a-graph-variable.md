# CL1, CL2, CL7, KN18: deletes passed the rule on missing sources

- **Found by** the independent tests of clients. The project knew KN18.
- **How it showed.** A delete that keeps only what a release has emptied its graph with a 204, if the missing release's name was computed or stored, if a second graph variable hid a mistyped `USING NAMED`, or if `USING` left no named graph. So it did if an earlier `DELETE` had emptied the source, or if the token could write to the source but not read it.
- **Cause.** For `GRAPH ?g`, the rule knew only the constants in a list of spellings. A graph that the request wrote to was excused even where the clause could not see it.
- **Fix.** `update/graph_variables.rs` asks the store. It takes the parts of the clause that decide `?g`, and runs them without the `GRAPH ?g`. Each value that names no graph is judged as if it had been written out. If only conditions decide `?g`, or nothing does, some graph must pass. A graph with earlier deletes is looked at after them, and an unreadable one has no excuse.
- **Tests.** Accidents and sound updates in `missing_sources.txt`, of which 14e1b461 was seen to commit 28 accidents. access: `a_graph_that_it_may_only_write_is_a_missing_source_even_if_the_update_writes_to_it`.

**Not chosen.** The report suggested judging by effect: no graph may be wiped after a `GRAPH ?g`. That misses a prune of one property, or against two releases of which one is missing, and refuses every sound prune that leaves nothing.

**What failed.** The first probe tested each name with `NOT EXISTS`, and took 25 s for 50,000 stored names. A `MINUS` of a subquery took 15 s, and one of `GRAPH ?g {}` takes 0.05 s. It also refused `FILTER(STR(?g) < STR(?h))`, for which the last graph has no partner, and the W3C's `dawg-delete-insert-04`, whose `UNION` looks in all named graphs of a store that has none.

**Its independent test** found that the probe alone was weaker than the list: a mistyped name that was also joined with a catalogue emptied the probe, and passed. So the IRIs of the text count again, whatever the probe gives.
It also found that an absent pointer, or a filter through a `BIND`, still passed, so a `GRAPH ?g` in a test must now find some graph. And sound deletes were refused if triples after the `GRAPH ?g` described other things too, so those give no names.

**Cost.** An update that may remove triples makes one or two more queries for each graph variable that no template writes to. A `SERVICE` that decides such a variable is called twice.

## Needless refusals (KN109)

All the sound updates of `missing_sources.txt` that committed still do. The 26 idioms of [the first count](../runs/needless-refusals.md) were not kept, so twenty were written anew, with its five refused ones and ten that have a graph variable.
14e1b461 refuses those five, and this build three more: forgetting the catalogue's entries for graphs that are gone, recounting datasets of which one is empty, and reading a graph that the request's own `DELETE` has emptied.
Each reads a graph without a triple and removes something, as the accidents do.

## What remains

- A source that exists but is partial passes, since nothing tells it from a smaller release.
- Of several computed names in one `||` or `IN`, a missing one passes if another exists.
- So does a name that reaches `GRAPH` only through a subquery that renames its variable, or one whose `EXISTS` is bound to a variable and then read in an `||`.
- A variable that a template writes to is excused, as the manual says.
- An empty graph after `USING` or `WITH` is no source if every pattern is inside a `GRAPH`. The result does not depend on it, and the guide no longer says that it is read.

A second independent test found two more gaps, which 14e1b461 has too. A `UNION` turned off the check that some graph exists, even in a `NOT EXISTS` (LA3); that is fixed, and `fixed/LA3-*.py` shows it.
A stored name that is looked up only after the `GRAPH ?g` is not checked (LA2). That stays open, since such triples can also just describe the graphs that were found, and taking them for sources refused sound updates (SV3).

Those gaps, and the computed and renamed names above, were then closed by [another design](../asked-graphs.md).

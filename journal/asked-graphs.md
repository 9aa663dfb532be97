# The graphs that a clause asks for

**The problem.** An update may remove no triple if [a source is missing](missing-sources.md). For `GRAPH ?g`, [three patches](bugs/CL1-sources-of-a-graph-variable.md) each picked the parts of the clause that decide `?g` by their form and place, and each test found more forms that emptied a graph.

**Options.**

| design | outcome |
| --- | --- |
| Let the engine report each name that it looks up in vain | Not built. The planner may scan all graphs first and join afterwards, so the verdict would change with the statistics. |
| Run the clause with a phantom graph for each name that it has in hand | Not built. Every subject is such a name, and a test of a name's ending accepts a control name only by luck. |
| No graph may be wiped after a `GRAPH ?g` | Rejected before: it misses the prune of one property. |
| **Run all of the clause that needs nothing of the graph, and let each solution ask** | Chosen. |

**The rule.** Subqueries' own variables get new names, and the clause becomes a flat list of five kinds of step. A step needs nothing of the graph, its name, or its triples, and a variable needs what the step does that binds it.
So a renamed variable, a bound `EXISTS` and a look-up after the `GRAPH` are no cases of their own. Each solution of the steps that need nothing, and each alternative of a condition, asks for a graph. One that exists must pass the steps that need only its name.

**What the rule cannot tell.** `GRAPH ?g { … } ?g :creator :ann` may list releases of which one is missing, or may also describe a paper. So it goes by what a missing graph can do. In an operation that only deletes what it finds, that can only spare triples, and the look-up asks for nothing. Anywhere else it asks.

A graph that is picked by its own triples, as in `GRAPH ?g { ?g :version "typo" … }`, is not asked for: that is a pattern without a match. Nor is one whose pointer is left unbound, since the clause then reads all graphs.

**Cost.** Any other `INSERT` with such a look-up, in a request that removes triples, now gets a 400 if the look-up also finds something that is no graph. So does one with an alternative that no graph passes.
The [eight sound idioms](bugs/CL1-sources-of-a-graph-variable.md#needless-refusals-kn109) that were refused still are, by reading: each reads a graph without a triple and removes something, as the accidents do. Every sound update of `missing_sources.txt` still commits.
A check takes one query more for each computed alternative, and one more where the clause has found its graphs by a look-up. That was not timed.

**Three needless refusals,** which the independent test of this design found, are gone. Of its 74 sound updates 15 were refused, and 6 are now. No more of its 93 accidents pass than before.

- A rename is as harmless as a delete, if each deleted triple has all the variables of the `INSERT`: what replaces a triple then depends on no other solution. It must be the only operation, since another could remove what only these inserts would put back.
- An ascending order by variables of the deleted triples only makes batches. A missing graph can change which batch goes first, but no triple goes that the clause would spare without its `LIMIT`.
- The alternatives in a `BIND` ask for nothing if only the templates read its value.

**A wrong guess.** The first version treated only `?g` itself as the name, and a copy of it like any other value. The test below showed 24 of 660 accidents passing, all with a renamed variable beside a catalogue. It also took any `LIMIT` for a test, and refused a count over `{ … } UNION { GRAPH ?g … }` in a store without named graphs. Only an order can make a missing graph change which solutions a `LIMIT` keeps.

**Tests.** `writes/asked_graphs.rs` combines 22 ways to ask for two graphs with 5 forms of the read and 6 places. It knows by construction that each of the 660 updates must be refused with a mistyped name, and must commit with the right one.
The differential tests' model now evaluates the part that gives the names with the reference, and demands one outcome, wherever that part shares only `?g` with the rest. `so_they_do_if_their_graphs_names_are_computed_or_stored` draws such clauses, and fails with the last design.
Where the part is tangled with others, the model still accepts either outcome, since it would have to repeat this very analysis. That was so for 11 of 2,064 updates of the general generator, and 102 of 2,000 of that test.

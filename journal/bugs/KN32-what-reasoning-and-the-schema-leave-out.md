# What reasoning and the schema leave out

Four things that the project knew (KN32, KN33, KN42, KN49) were held against the promises again. None was changed. Each row says what would refute it.

| what happens | the promise that covers it | why it holds | what would refute that |
| --- | --- | --- | --- |
| Axioms with class expressions, `owl:sameAs`, axioms about everything and irregular chains infer nothing. | The answer is that of a store which holds each triple that follows by the rules in [the manual's table](../../docs/using/reasoning.md#what-follows). An axiom is honoured whole or not at all, and the manual lists these kinds as ignored. | No page claims an OWL profile. The random tests hold such axioms beside the others, and compare with a closure under exactly those rules. | An answer that differs from that closure, or an ignored axiom that `explain` does not list. |
| With `infer=relations`, `GRAPH ?g { ?a :partOf ?b }` gives a restriction's edge once for each graph. | "The edges of restrictions hold in every graph." | A store that holds each graph's closure has the edge in each, and gives those same rows. The random tests ask that with `GRAPH ?g`. | A graph in which such an edge is missing, or comes twice. |
| Above a million triples, the properties of each class come from a sample. | Sizes are exact, and the schema says when its links are sampled or cut. | Every graph, class and property is counted in full. A sampled answer says so in its header, in an `rdfs:comment`, and in the `remarks` of `/mcp`, and it gives no counts for what was sampled. | A size that is wrong, or a link that is missing from an answer without that remark. |
| The time of a limited token's query with `infer` shows that a hidden commit wrote axioms. | Hidden graphs affect no answer, but may affect time, memory and commit numbers. The manual names this case. | No answer, error or header depends on it. The new check of the axioms' graphs reads only what the token may. | An answer, status or header that differs with a hidden graph's content. |

An independent tester upheld the last three, and refuted the first by its own test: `explain` does not list `:a a [ owl:intersectionOf … ]` (LT7). No fix of that was begun.

## Could they be mended anyway?

- **The ignored axioms.** Not by rewriting. With `owl:intersectionOf` and recursion, deciding whether a triple follows is complete for polynomial time in the data, and what SPARQL's joins and paths can express needs only nondeterministic logarithmic space. So no rewriting exists unless those classes are equal. It needs a stored closure or a fixed point in the engine, which is a new feature.
- **The edges in every graph.** [Both other placements](../reasoning.md#whole-or-not-at-all) lose rows when the ontology is in one graph and the facts in another.
- **The sample.** The exact join takes minutes at the full size, so as a default it would time out. `exact=true` gives it.
- **The time.** A fix is possible, and was not begun. The leader would have to keep the last write of each predicate for each graph, and judge a token's rules against those. Reading the axioms anew for each query hid it before, at seven times the cost of a short query, and a second or more with 100,000 classes.

# Reasoning

**The problem.** A fifth of the SIB's 1,327 published queries walk a hierarchy by hand. For OBO's `part_of` the usual path, `(rdfs:subClassOf|owl:someValuesFrom)+`, cannot test the restriction's property, and makes an alveolus part of the lung bud.

## The design

A request is rewritten, and nothing is stored. A stored closure would have no single graph, so it would leak across tokens, and a revert or a purge would need its provenance.

1. The node confirms a snapshot, and reads the axioms there by ordinary queries, with the client's rights.
2. [`hexad-infer`](../crates/infer/src/lib.rs) replaces each triple pattern by a `DISTINCT` over stored triples. A class becomes the list of those below it, and the properties that have those as their domain. A property becomes a regular expression over stored edges.
3. The result runs as any query does. If a failure moves one of these queries to a later snapshot, all are run again. In an update, the axioms' predicates join the read set, and the rest of that is taken from the rewritten clause.

The engine gained no operator and no message, so nodes of format 16 run their part unchanged. Its closures already took any plan as their step, and the algebra got [a way to spell that](../crates/sparql/src/repetition.rs).

## Choices

| question | chosen | why not otherwise |
| --- | --- | --- |
| Where the hierarchy is walked | In the entry node's memory, and sent as `VALUES` | A path in the query would need the axioms' graphs as a third kind of dataset, beside `FROM` and `FROM NAMED`, in every message. |
| `?x a ?class` in a large hierarchy | One more query asks which classes are stated, and only those are expanded | All pairs of 100,000 classes are 600,000 rows. An update does send all pairs, since that question would have to be in its read set. |
| Blank classes | They infer nothing, and are listed | To give `?x a _:restriction` is half of what that axiom means. |
| The inverse of an edge between classes | There is none | With the superclasses of the filler it makes everything part of everything: X has a part that is an anatomical entity, so "anatomical entity" is part of X, and every organ is one. |
| Chains that are not regular | They infer nothing, and are listed | They need a fixed point over joins, which the engine lacks, and OWL 2 DL forbids them. |
| `DESCRIBE` | A 400 | It is lowered after the rewriting, and would give only stored triples. |

**A wrong guess** was that real ontologies expand to little. OBO's Relation Ontology has 711 properties. With all its chains, 9 of 237 sampled properties passed 1,000 triple patterns, and so did `?s a :MaterialEntity` and every `?s a ?class`, by the domains of chained properties.
So an expansion of over 48 patterns now first asks which properties are in use, and leaves out every chain that needs another. An update counts those others as read. A chain is also left out of a domain if its first edges give that class anyway. All 711 then answer.
`SELECT DISTINCT ?p { ?s ?p ?o }` took 4 ms on 20 million triples, where `VALUES ?p { … } FILTER EXISTS { ?s ?p ?o }` for eight properties took 360 ms.

**A trap.** In no steps, a path leads from each node of the graph to itself. If the ontology is in another graph, a class can be a node only by an inferred type. Such paths get a further arm for those classes.

## Checks

- **Random ontologies** (`tests/tests/reasoning`): a reference applies the rules to all triples, and a second cluster holds its result. 27 queries for each ontology, with paths, `OPTIONAL`, `MINUS`, `EXISTS`, `GRAPH` and counts, give the same rows on both. 200 ontologies passed, half of them on four shards with scrambled plans.
- **owlrl 7** gave the same 2,211 triples about individuals for 100 further random ontologies, in a script that is not in the repository.
- **The W3C's 70 tests of entailment:** 40 pass. [The runner](../tests/tests/w3c/main.rs) names what each of the others needs.

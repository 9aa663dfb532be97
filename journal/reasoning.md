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
| Where the hierarchy is walked | In the entry node's memory, and sent as `VALUES` | As a path in the query it would be walked again for each pattern. Only the hierarchy's own triples and the restrictions are walked so. |
| `?x a ?class` in a large hierarchy | One more query asks which classes are stated, and only those are expanded | All pairs of 100,000 classes are 600,000 rows. An update does send all pairs, since that question would have to be in its read set. |
| Blank classes | They infer nothing, and are listed | To give `?x a _:restriction` is half of what that axiom means. |
| The inverse of an edge between classes | There is none | With the superclasses of the filler it makes everything part of everything: X has a part that is an anatomical entity, so "anatomical entity" is part of X, and every organ is one. |
| Chains that are not regular | They infer nothing, and are listed | They need a fixed point over joins, which the engine lacks, and OWL 2 DL forbids them. |
| `DESCRIBE` | A 400 | It is lowered after the rewriting, and would give only stored triples. |

**A wrong guess** was that real ontologies expand to little. OBO's Relation Ontology has 711 properties. With all its chains, 9 of 237 sampled properties passed 1,000 triple patterns, and so did `?s a :MaterialEntity` and every `?s a ?class`, by the domains of chained properties.
So an expansion of over 48 patterns now first asks which properties are in use, and leaves out every chain that needs another. An update counts those others as read. A chain is also left out of a domain if its first edges give that class anyway. All 711 then answer.
`SELECT DISTINCT ?p { ?s ?p ?o }` took 4 ms on 20 million triples, where `VALUES ?p { … } FILTER EXISTS { ?s ?p ?o }` for eight properties took 360 ms.

**A trap.** In no steps, a path leads from each node of the graph to itself. If the ontology is in another graph, a class can be a node only by an inferred type. Such paths get a further arm for those classes.

## Whole or not at all

A review found three half-applied kinds of axiom: blank classes as steps of a hierarchy, restrictions in graphs that were not among the `axioms`, and `owl:Thing`. They had one cause.
Patterns for `rdfs:subClassOf` and for restrictions walked the *facts*, so they took any triple for an axiom. Now [one module](../crates/infer/src/stated.rs) writes every such step, and reads it in the axioms' graphs with the tests that `explain` negates.

The first design had feared a third kind of dataset in every message. That was wrong: a scan already carries a token's rules for graphs, so the axioms' rules ride in that field, and nodes of format 16 run them.

| where the edge of a restriction holds | verdict |
| --- | --- |
| In the graph that states it | `--axioms uberon` over specimens in another graph would find their classes but not their sites, and a chain with one stored link would be half applied. |
| There, and in the default graph | The same inside `GRAPH`. |
| **In every graph** | Chosen. The price is that `GRAPH ?g { ?a :partOf ?b }` gives it once for each graph. |

A hierarchy's own triples stay in their graph, or `?s ?p ?o` would list all of it for each graph. A query that finds no axiom gets a warning and no refusal, since its token may rightly see none.

## Checks

- **Random ontologies** (`tests/tests/reasoning`): a reference applies the rules to all triples, and a second cluster holds its result. 27 queries for each ontology, with paths, `OPTIONAL`, `MINUS`, `EXISTS`, `GRAPH` and counts, give the same rows on both. Half run on four shards with scrambled plans. 200 ontologies passed before unused properties were left out, and the 32 of the test since.
- **owlrl 7** gave the same 2,211 triples about individuals for 100 further random ontologies, in a script that is not in the repository.
- **The W3C's 70 tests of entailment:** 40 pass. [The runner](../tests/tests/w3c/main.rs) names what each of the others needs.
- **LUBM with one university** gives the published counts for the queries within these rules: 4, 0, 6, 34, 719, 224, 1 and 5,916 for queries 1 to 5, 11, 13 and 14. The other six need `Student` or `Chair`, which are intersections.

## Times

LUBM with 150 universities has 20.7 million triples. It ran on three nodes with four shards, which shared four quiet cores with the client. Each query alternated with a form that was expanded by hand, and gave the same rows.
These are medians in ms, of 41 runs or, for 2, 6, 9 and 14, of three. The script is not in the repository.

| query | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `infer=true` | 1.0 | 88 | 1.4 | 1.6 | 3.8 | 213 | 1.2 | 11.5 | 89 | 0.9 | 1.2 | 1.2 | 3.8 | 235 |
| by hand | 0.8 | 92 | 1.3 | 1.4 | 3.3 | 229 | 0.9 | 10.7 | 101 | 0.7 | 1.0 | 0.9 | 3.5 | 315 |

That is at most 1.33 times as long, against an aim of 1.5.

**Beside a stream of writes the aim was missed.** Each query then has a new snapshot, and read the axioms again. Queries 1, 4 and 5 took 12.3, 12.7 and 15.7 ms, against 1.0, 1.5 and 3.2 by hand.
Now a node asks the leader whether the axioms' predicates have been written, as for [exact copies](exact-hierarchies.md), and meanwhile looks up their ids, since an absent one may have come. Almost every write has `rdf:type`,
so the leader also notes the last commit for each of 16,384 hashes of a predicate with its object. Its exact window of recent quads would have done without that, but each node would have it scan every write.
A first version passed `rdf:type` twice to a look-up whose terms must differ, and so missed a new transitive property. Its test caught that. Limited tokens still read them again, since the time would tell of hidden writes.
By `scripts/trust-costs`, a small query right after a write now takes 2.7 ms on six nodes, against 1.55 by hand. That is 1.7 times, so the aim was still missed, by the one trip.

### Running ahead of the axioms

The trip was hidden in the end. A node now rewrites a query by the axioms that it read last, and runs it while the log confirms the snapshot and the leader says whether they still hold there. If they do not, the work is dropped.
That also lets such a query [run ahead of its snapshot](running-ahead.md), as others do. It is not done for a stream, a past snapshot, an update, a `SERVICE`, or a rewriting that must ask the store what it holds.
The check still follows the confirmation, so a query that needs no other node waits for it. A first test of this used such a query, and gained only 1 ms of a trip's 6. With members on several shards it gains 7.
Putting the answer into every confirmation was not built, since every query would pay.

Limited tokens now use the same check. The time of their query can so tell that a hidden commit wrote one of about a dozen fixed predicates. The manual has always said that time depends on hidden graphs, and no answer does.

LUBM with 150 universities ran on six nodes, which shared four quiet cores with the client. The hand-expanded forms have the arms for domains and ranges too, and gave the same rows. Each cell is the worst of the queries' ratios, in each of three runs of the two builds in turn.
The ratios are those of medians, of 60 requests or, for queries 2, 6, 9 and 14, of three. The limited token did not send those four.

| | before | now |
| --- | --- | --- |
| at rest | 1.55, 1.50, 1.49 | 1.39, 1.19, 1.50 |
| a write before each query | 1.59, 1.69, 1.60 | 1.20, 1.22, 1.22 |
| the same, with a token that is limited to the default graph | 6.7, 7.3, 7.5 | 1.71, 1.74, 1.75 |

The 1.39 and the 1.50 at rest are of long queries with three samples. With 15 samples, three further runs had at most 1.20, 1.19 and 1.21.
**A limited token still misses the aim** on queries 3, 5 and 13. Their rewriting lists five or more properties as `VALUES`, where the hand-written form has a `UNION`. That is probably slower without the planner's statistics; it was not traced.

A query without `infer` gained two look-ups among its parameters and one branch. The medians of eight short queries on one university add up to 7.07, 6.34 and 5.75 ms with 7c73128f, and to 5.22, 5.77 and 6.70 ms now, in turn. So no difference shows, and one of a tenth would not have.

## A second reader's checks

- **Real ontologies against owlrl 7.** With random facts along the chains of the Relation Ontology, 710 of its 711 properties and `rdf:type` gave owlrl's 678 triples, each once. `RO_0002410`, at the top of the causal relations, got the 422 for over 1,000 patterns. OBIB's 92 properties gave all 332.
- **`infer=relations` on OBIB** gave the 4,386 edges between classes that a closure in Python gives.
- **Faults.** One client replaced the axioms and the facts together 536 times, so that any mixture of two snapshots would lose the only row. Three others asked six nodes, with and without limits, as TSV, Arrow, a stream and at past commits.
  Two nodes were killed, two paused, and the store was purged. All 1,075 answers were right and fresh. Both kinds of backup then restored a store that inferred the same.
- **100,000 subclasses** take 1.3 s at first and then 0.3 s on nodes of 1 GiB. Nodes of 128 MiB give a 422.

None of those scripts is in the repository.

## Not done

- `GRAPH ?g { ?s ?p ?o }` has paths inside, and so goes graph by graph.
- Under an expanded property, `text:query` filters the matches, and does not start from the word files.

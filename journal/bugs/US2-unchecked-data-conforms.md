# Data that was not checked conformed

**Found by** the independent test at a biobank (US2, US3, US10, US11), the test with outside programs (OS3) and the test of access (AC7).

| how it showed | cause | fix |
| --- | --- | --- |
| A shape with `sh:TargetClass` or `a sh:Nodeshape` was passed over. | Names were checked only on shapes that had been found by their target. | `shacl/src/vocabulary.rs` checks every name in the document first, a property among properties and a type among classes. It also refuses a mistyped namespace. |
| `sh:node :DonorShape` passed if that shape was in another file. | The standard takes an IRI without triples for an empty shape. | Every reference to a shape goes through one function, which refuses an IRI that has no `sh:` property and is not declared as a shape. |
| JSON-LD lost `minCount` if its context lacked the key. | The route dropped the reader's list of unmapped keys. | Any such key is refused. |
| With `http.union_default_graph`, another default graph was validated than queries see. | The route ignored the setting. | It follows it. `union-default-graph=false` gives the store's own, as for a query. |
| Shapes with relative IRIs missed their targets. | A load resolves them against its file, and a validation against the endpoint. | Shapes are read with a base that names nothing, and an IRI of that base is refused wherever it must match the data. |
| `sh:path text:query` ran as a search, and one stored `list:member` broke the schema for all. | Terms were pasted into the text of queries, whose parser knows magic predicates. | Checks and samples are built as algebra, with `hexad_sparql::compose`. |
| A read token had a node fetch a context. | All documents shared one reader. | Shapes are a target of their own, which fetches only for the write role. |
| The manual's recipe published a release of which nothing was checked. | The command exited with 0 and a warning. Nor was there a warning for `sh:targetSubjectsOf`, or for a class that has only subclasses. | The node asks whether any target exists, and the command exits with 2 if none does. |
| The recipe replaced 1,000 triples with 50. | `MOVE` has no rule on shrinking, and left the staging graph empty for the next load. | The recipe loads into the public graph with `--replace`. |
| `"xyz"^^xsd:hexBinary` passed, and `sh:in` with 5,000 integers got a 400. | The engine has no values for such types. Each number was a comparison. | Five such types are checked by their text, and a long list is a join. |

The independent test of this fix found more (AU3). A mistyped label of a blank node was still an empty shape, so the rule for IRIs now holds for those too. JSON-LD takes an undefined prefix for a scheme, so there an IRI without a slash after its scheme is refused, apart from a few such as `urn:`.
It also found that three large constraints took the memory from each other, and got a 429 from an idle node (AU5). One that needs over a third of their room now runs alone.

## What was tried and left

- **`sh:qualifiedMinCount` without a shape** is passed over, as the standard says and one of its tests demands.
- **Resolving relative IRIs as `hexad load` does** would still miss `<#Sample>`, since the two files differ, and data that came over HTTP.
- **Refusing an `owl:imports` that the document lacks.** Files that are put together keep their imports, and many shapes import an ontology without shapes. A reference to a missing shape is refused anyway. Shapes with targets of their own in an import stay unread, as the manual says, and a warning names it.
- **An error over HTTP if nothing was checked.** The W3C's tests expect `sh:conforms true` there, so the report stays the standard's, with its warning.
- The first list of names failed one of the W3C's 98 tests, whose data has a draft's `sh:nodeShape`. That name is now known.

**Cost.** A validation that conforms takes one more query. With 3 million triples on a busy machine, `scripts/trust-costs` took 0.29 to 0.45 s before and 0.28 to 0.56 s now, in three turns, so only a large difference would have shown. Shapes that relied on a relative IRI, an unknown `sh:` name or an unmapped key now get a 400 that names it.

**Tests.** `tests/tests/validation.rs` has each row, and runs the recipe as the manual prints it. `no_stored_predicate_keeps_a_large_store_from_being_sampled` is in `tests/tests/discovery.rs`. They fail with 14e1b461.
The new compiler passes the W3C's 98 tests, and agrees with pySHACL on 300 random cases.

A second independent test found that an undefined prefix of JSON-LD still passed in a subject, and as `geo:` (LT1). Both are now refused.

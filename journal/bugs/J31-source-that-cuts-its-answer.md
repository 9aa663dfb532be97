# J31: an answer that its source has cut is taken for whole (open)

**Found by** a tester of [the fix for cut downloads](c4-cut-off-load.md).

Virtuoso 7.2.5.1 was run with `ResultSetMaxRows=100`, on 2,496 triples. Each answer had the status 200.

| query | answer | header that tells |
| --- | --- | --- |
| `SELECT`, as JSON, XML, CSV or TSV | 100 rows | `X-SPARQL-MaxRows: 100`, which hexad heeds |
| `CONSTRUCT`, as N-Triples, Turtle or RDF/XML | 101 triples | none |
| `CONSTRUCT` of 50 triples, which is whole | 50 triples | none |

**Why a `LOAD` of an opaque URL cannot tell.** The cut answer has the same headers as the whole one, a right `Content-Length`, and a regular end. A source that holds only those 101 triples sends the same. So any rule that refuses the one refuses the other.

**Not chosen.** Refusing a round number plus one: the limit is any setting, and sound graphs have such sizes.

**A fix left to try.** hexad writes the query of a `SERVICE` itself, so it can check the answer by a `COUNT`, or ask again with an `OFFSET`. So it can for a `LOAD` whose URL shows its query.

**Test.** `J31-source-that-cuts-its-answer.py`, which is expected to fail.

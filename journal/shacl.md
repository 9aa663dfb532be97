# SHACL

**The problem.** A release that breaks its published shapes went unnoticed. Other validators hold the data graph in one process, which a graph of billions of triples rules out.

## The design

[`hexad-shacl`](../crates/shacl/src/lib.rs) writes one query for each constraint, whose rows are its violations. The server runs them at one snapshot with the client's rights, three at a time.
The engine gained nothing, so nodes of format 16 run their part, and spilling, hedging and budgets come with it.

| question | chosen | why not otherwise |
| --- | --- | --- |
| A library, such as rudof's | None | Its validator walks the graph node by node. What is left is reading the shapes, where we must refuse what libraries pass over. |
| A shape inside another | Nested `EXISTS` on the value | Sets of violators that are subtracted from each other need the focus nodes' pattern again at each level. |
| One query for each shape | One for each constraint | A row of flags needs `BIND(EXISTS …)`, which is no anti-join, and one flood would hide which constraint was cut. |
| Published shapes for hundreds of classes | One first query finds the classes in use, and those with subclasses | Each idle constraint is a query, and each `sh:class` a path. |
| A path of no steps | The focus node is a value apart, and the path gives the others | SPARQL's path misses a focus node that the graph does not mention. |
| An ill-typed literal | `isLiteral(?v <= ?v)`, since only a value can be compared | A function of its own would have needed format 17, and a cast trims spaces. |
| Recursive shapes | A 400 | The standard leaves them undefined, and validators differ. |
| An absent graph, or a document without shapes | A 404, a 400 | Both would conform, and a script would publish. |

## Checks

`tests/clients/shacl.py` runs on three nodes with four shards. All 98 core tests of the W3C pass, with their full results. Blank nodes are compared only as blank.
1,000 random cases, nested two deep with all kinds of paths, gave the same results as pySHACL. CI runs 300 of them.
A review found that a token which may not read the default graph had it conform. That is now a 403.

## Times

`scripts/trust-costs` has four node shapes with 28 constraints, to which the benchmark's graph conforms. hexad ran as six nodes on one idle machine of 32 cores, built with the profile `quick`.
The others ran on a busy machine, so theirs are only orders of magnitude.

| triples | hexad, three runs | Jena 4.5, in memory | pySHACL 0.40 |
| --- | --- | --- | --- |
| 1 million | 0.08 to 0.13 s | 10 to 18 s, after 24 s of parsing | 91 s of CPU, with parsing |
| 100 million | 4.0 to 4.3 s, against an aim of 30 | not run | not run |

A later comparison ran on four quiet cores, with a million triples and one bound tightened. All three found 281 results. These are three runs each, in seconds.

| hexad, six nodes | Jena 4.5, after 7.7 s of parsing | pySHACL 0.40, after 29 s of parsing |
| --- | --- | --- |
| 0.08, 0.07, 0.07 | 3.3, 2.6, 2.6 | 23, 23, 23 |

Jena and pySHACL shared the cores for a part of that. On eight quiet cores, 100 million triples took 3.5 to 4.1 s, just after a start.

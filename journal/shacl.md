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
Random shapes, nested two deep with all kinds of paths, give the same results as pySHACL.

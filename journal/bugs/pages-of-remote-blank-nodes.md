# Pages over the blank nodes of two `SERVICE`s lost rows

- **Found by** the independent test of clients.
- **How it showed.** A `UNION` of two `SERVICE`s was ordered by a blank node. In 16 of 20 rounds, 50 or 100 of 200 rows were on no page.
- **Cause.** Each answer's labels begin with a random scope, and blank nodes sort by label. So chance decided for each page which answer came first.
- **Fix.** A label begins with a hash of the endpoint and the pattern, and its sort key leaves the scope out.
- **Weighed, and not built.** If all such nodes tied, or sorted by the endpoint's label alone, `ORDER BY ?s ?o` would part the rows of one node. A hash of the request would change with the order of its `VALUES`.
- **Test.** `tests/known_bugs/fixed/pages-of-remote-blank-nodes.py`.
- **Cost, and what remains.** Such labels are 17 bytes longer, and copied once more. If one pattern goes to one endpoint twice, nodes with the same label tie, and the next key orders their rows. Nodes of the older release keep the old order, so such pages are right only once none is left.

## Each node sent the values in another order

- **Found by** the next independent test of clients, with Jena 4.5.0.
- **How it showed.** Pages of a join with one `SERVICE`, ordered by its blank node, had 184 of 300 rows if they came from different nodes.
- **Cause.** Jena labels blank nodes in the order of its answer, which follows the `VALUES`. Those were in the order in which they had reached the shard.
- **Fix.** The values of the single request that blank nodes need are sorted by a hash of their terms, as a limited token's already were.
- **Test.** federation: `the_single_request_for_blank_nodes_is_the_same_from_every_node`.
- **Cost.** One sort of those values, whose text is read once more. Pages fit only once no node of the older release is left.

## A lead that is no bug

A `SERVICE` in a subquery under `GRAPH ?g` gives one remote blank node as a different node for each graph.
[The standard](https://www.w3.org/TR/sparql11-query/#defn_evalGraph) evaluates the pattern once for each graph, each evaluation of a `SERVICE` is a call, and a label holds for one answer only. To get one node, write the `SERVICE` outside the `GRAPH`.

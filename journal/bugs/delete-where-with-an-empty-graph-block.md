# `DELETE WHERE` ignored an empty `GRAPH` block (fixed)

- **Found by** the independent test of clients.
- **How it showed.** `DELETE WHERE { GRAPH :archive {} :a :p ?o }` deleted although `:archive` did not exist. The long form deleted nothing.
- **Cause.** The parser rebuilt the pattern from the quads, and that block has none.
- **Fix.** It keeps the names of such blocks, and joins them to the pattern. `CONSTRUCT WHERE`, the other short form, allows no `GRAPH`.
- **Test.** writes: `an_empty_graph_block_in_delete_where_needs_its_graph`.
- **Cost.** None.

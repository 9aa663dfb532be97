# D3: JSON-LD maps lost their contexts, and a value with an unmapped key became a blank node

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

Graph and index maps were read under the wrong context. A key that only another part of the document mapped turned a value into an empty blank node. The cause was the library, as in
[D1](d1-json-ld-subset.md), and a guess at which keys are unmapped.

The subset refuses maps of nodes, and any other key beside a `@value`. Whether a key is mapped is now known at each place. It costs valid documents with such maps, which must be expanded first.

Tests: `maps_of_nodes_and_values_with_other_keys_are_refused` and `a_key_that_no_context_maps_adds_nothing_and_moves_nothing` in `syntaxes`.

The reproduction script exits with 1 on 3cbfda1, and now with 0.

**Attempts to break it.** Only ordinary lists, empty lists and values were tried, with the documents of [D1](d1-json-ld-subset.md). They load.

The W3C's test suite, with its lists, sets and maps, was run later: see [D1](d1-json-ld-subset.md). Nothing that was accepted was misread.

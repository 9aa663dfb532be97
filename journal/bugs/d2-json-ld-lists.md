# D2: JSON-LD lists lost members, or were made up

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

An empty `@set` or an empty array in a list shifted its members, and a null `@value` under an alias stored an empty list. The cause was the library, as in [D1](d1-json-ld-subset.md).

The subset refuses all three, and reads arrays in arrays only under a term whose container is `@list`. It costs those valid documents, which must be expanded first.

Test: `lists_that_processors_read_differently_are_refused` in `syntaxes`.

The reproduction script exits with 1 on 3cbfda1, and now with 0.

**Attempts to break it.** Only ordinary lists, empty lists and values were tried, with the documents of [D1](d1-json-ld-subset.md). They load.

The W3C's test suite, with its lists, sets and maps, was run later: see [D1](d1-json-ld-subset.md). Nothing that was accepted was misread.

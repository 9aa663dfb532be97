# D9: A small JSON-LD document took a node far over its memory budget

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

Chains of prefixes, and null contexts over protected terms, took memory by the square of the document. hexad only estimated what the library would allocate, and missed these.

The library no longer reads input ([D1](d1-json-ld-subset.md)). hexad's own reader reserves each IRI and definition before it makes it, and changes one table of terms in place instead of copying it.
It costs nothing more.

Tests: `json_ld_contexts_whose_cost_is_the_square_of_their_length_stay_within_their_memory` and `json_ld_takes_no_more_than_it_asks_for_however_it_expands` in `bounds`, which count allocations.

The reproduction script exits with 1 on 3cbfda1, and now with 0.

**Attempts to break it.** Remote contexts that fan out thirtyfold, 20,000 uses of a scoped context of 20,000 terms, 10,000 relative `@vocab`s and `@base`s, huge exponents
and 300,000 repeated keys took a node of 256 MiB to 85 MiB at most.

Fifteen more documents, with long vocabularies, subjects and language tags, thousands of remote contexts, or a million empty lists or objects, took such a node to 50 MiB and `hexad load` to 55 MiB at most.

Twenty-one documents in JSON-LD, RDF/XML and Turtle that nest deeply, or repeat a long vocabulary, base, entity or language, were each refused. Eight at once took a node of 128 MiB to 91 MiB at most.

Another 23 shapes of document and 58 of query or update, nested or chained up to 30,000 deep, were each sent by four or six clients at once, and a `SERVICE` gave seven hostile answers. A node of 128 MiB gave no 500, and took 62 MiB at most.

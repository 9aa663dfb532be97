# D5: `--lenient` dropped valid JSON-LD triples without naming them

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

The valid triples below a key that was not a valid IRI vanished. Problems were found in one pass of the library and quads taken from another, which dropped more.

There is now one pass ([D1](d1-json-ld-subset.md)), and it checks each statement alone. So exactly the invalid ones are left out, and each is named. It costs nothing.

Test: `what_is_below_an_invalid_key_of_json_ld_is_kept` in `syntaxes`. `tests/json_ld/run.sh` checks the same on random documents.

The reproduction script exits with 1 on 3cbfda1, and now with 0.

**Attempts to break it.** Each of 18 IRIs of one document was made invalid in six ways: under `@reverse`, in nested lists, language maps, datatypes, types, graph names, prefixes and a property's context.
All 108 loads stored exactly the valid document's quads without those that held the IRI, and named as many as they left out.

Eleven more documents, with lists, reversed properties and further invalid keys below an invalid key, a blank node as a key, and an invalid `@vocab`, `@base` or term, lost no valid triple.

# D9: A small JSON-LD document took a node far over its memory budget

Status: fixed

Chains of prefixes, and null contexts over protected terms, took memory by the square of the document. hexad only estimated what the library would allocate, and missed these.

The library no longer reads input ([D1](bug-d1-json-ld-subset.md)). hexad's own reader reserves each IRI and definition before it makes it, and changes one table of terms in place instead of copying it.
It costs nothing more.

Tests: `json_ld_contexts_whose_cost_is_the_square_of_their_length_stay_within_their_memory` and `json_ld_takes_no_more_than_it_asks_for_however_it_expands` in `bounds`, which count allocations.

The reproduction script exits with 1 on 3cbfda1, and now with 0.

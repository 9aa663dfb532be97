# D8: One JSON-LD document killed a node

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

A context of 20,000 terms, each defined by the next, overflowed a thread's stack. The library recursed for each, and the check before it followed only some of the ways in which one term names another.

Terms are now defined by hexad's own code ([D1](d1-json-ld-subset.md)), which counts the depth in the one function that recurses, and refuses more than 32. Names that begin with `@` are refused.
The other recursions are bounded by the depth of the JSON, 100, and that of remote contexts, 8. It costs nothing more.

Test: `no_chain_of_json_ld_terms_overflows_the_stack` in `bounds`.

The reproduction script exits with 1 on 3cbfda1, and now with 0.

**Attempts to break it.** Scoped contexts nested 30 deep, remote contexts that name themselves, and a JSON literal nested 100,000 deep were read or refused, and the node
went on.

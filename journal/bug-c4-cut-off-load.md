# C4: `LOAD` committed a response that was cut off

Status: fixed

**How it showed.** A server without `Content-Length` closed its connection after 400 of 1,000 lines. `DROP GRAPH g ; LOAD … INTO GRAPH g` got 204 and left 400 triples.

**Cause.** A body that only the end of the connection delimits was taken for whole.

**Fix.** Such a response gets a 400, unless it is RDF/XML, JSON-LD or compressed, whose readers notice a missing end. A local file whose length or time of change
differs after it was read is refused too; that check has no test. A compressed stream of several members that ends exactly between two cannot be told from a whole one.

**Cost.** N-Triples, N-Quads, Turtle and TriG from servers that send neither a length nor chunks must be downloaded first. The stand-in servers of three existing
tests in `load_operation` sent such responses, and now send a length.

**Test.** load_operation: `a_response_is_loaded_only_if_it_is_known_to_be_whole`, which fails on 3cbfda1. The reproduction script showed the bug on 3cbfda1, and now holds.

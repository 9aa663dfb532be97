# C4: `LOAD` committed a response that was cut off

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** A server without `Content-Length` closed its connection after 400 of 1,000 lines. `DROP GRAPH g ; LOAD … INTO GRAPH g` got 204 and left 400 triples.

**Cause.** A body that only the end of the connection delimits was taken for whole.

**Fix.** Such a response gets a 400, unless it is RDF/XML or JSON-LD, whose readers notice a missing end. A local file whose length or time of change
differs after it was read is refused too.

**Cost.** N-Triples, N-Quads, Turtle and TriG from servers that send neither a length nor chunks must be downloaded first. The stand-in servers of three existing
tests in `load_operation` sent such responses, and now send a length.

**Test.** load_operation: `a_response_is_loaded_only_if_it_is_known_to_be_whole`, which fails on 3cbfda1. The reproduction script showed the bug on 3cbfda1, and now holds.

**Attempts to break it.** A compressed body without a length that was cut between two members still loaded. Nothing tells that from a file of fewer members, so
compression no longer counts as marking the end (`a_compressed_response_that_is_cut_between_two_members_is_not_loaded`, which fails without that). The stand-in server of
`a_compressed_download_keeps_its_charset_and_cannot_be_empty` now sends a length, so its empty body is refused for being empty, as before. The check of a local file now
has a test, `a_file_that_changes_while_load_reads_it_is_refused`.

**Independent check of the changed tests.** The three stand-in servers gained only a length; their documents and assertions are the same.

Of sixteen kinds of response, two more left a part of a document. One had status 200 and a `Content-Range` that named a longer whole. The other had a second `Transfer-Encoding` that was not ASCII, which hexad passed over and
its HTTP client did not. Both are now refused, and are cases of the first test, which fails without the change.

A developer who attacked the fix again found that four more were committed. Two had a `Content-Range` whose whole was `*`. Two had status 200, a length, and one of Virtuoso's headers for a partial answer, which `SERVICE` already
heeded. (A tester of this change found that the real Virtuoso 7.2.5 does not mark a `CONSTRUCT` that it cuts at its limit of rows. No client can tell that from a whole one.) All are now refused, and are cases of the first test, which fails without the change. The cost is that a graph with `X-SPARQL-MaxRows` is refused even if it just fitted. RDF/XML and JSON-LD without a length, plain and in gzip,
and a chunked response with its head, were cut at every byte, and always refused.

`DROP GRAPH g ; LOAD SILENT <url> INTO GRAPH g` emptied `g` if the update's own `timeout` passed while the document came. `SILENT` excused that, and the rest was sent to the log after the deadline, and got a 504. It now gets a 504 and sends
nothing (`silent_does_not_excuse_the_timeout_of_the_update_itself`, which fails without that). A document that is refused is still a failure that `SILENT` hides, as the standard says.

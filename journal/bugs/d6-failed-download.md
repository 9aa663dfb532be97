# D6: `--replace` with a failed download removed a graph's triples and exited with 0

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

An error page beside a valid file, an empty file, or JSON without a triple replaced a graph. The command asked only whether the whole input had one valid statement.

It now counts for each file. One of which over a tenth is invalid is refused, unless that is at most ten statements and at most half. A line of N-Triples that begins a web page fails the load wherever it is.
With `--replace`, a file without a statement needs `--allow-empty` (C2). JSON-LD that has data but gives no triple is refused everywhere, and the Graph Store and `LOAD` refuse any JSON with keys and no triple.

The cost is that a file which is mostly invalid must be repaired first, and that an empty graph is sent to a node as `[]`.

Tests: `a_failed_download_does_not_replace_a_graph` in `published_data`; `an_error_page_after_part_of_a_download_is_not_passed_over` and `json_with_keys_but_no_triple_is_not_an_empty_document` in `syntaxes`.

The reproduction script exits with 1 on 3cbfda1, and now with 0.

**Attempts to break it.** Errors in JSON, XML and plain text, a comment and a byte order mark, each under four extensions and beside a valid file, were all refused. But
an XML error with a namespace, as in XHTML or from a WebDAV server, fits the grammar of RDF/XML. It replaced a graph by two or three triples, through `hexad load`, `PUT` and `LOAD`. XML whose root has a name such as `html` or `error`, and in which
nothing is in RDF's namespace, is now refused (`an_error_page_that_fits_the_grammar_of_rdf_xml_is_refused`). Such a document could describe only blank nodes, and loads once it is put in an `rdf:RDF`. An error with another root, or one that is itself written in RDF,
cannot be told from data.

The roots `fault` and `ServiceExceptionReport`, of API gateways and map servers, were still taken for data. They are now on the list, and in the same test. Each of the two cases was later run without its entry, and failed.

With `--lenient`, a hole of zero bytes, as a download in pieces leaves, counted as one invalid statement however long it was, in a line of N-Triples or an IRI of Turtle, and the rest replaced the graph. It now fails the load
(`a_hole_in_a_download_is_not_left_out_as_one_statement`). A hole that begins and ends inside a literal is valid, and is stored.

Four more ways replaced a graph with exit status 0. Each is now refused, and its test fails without that.

- XML with yet other roots, such as `ApiError`, `response`, a bucket's listing or an Atom feed. The root's name is now searched for such words, and a namespace that ends in no separator counts too. Not all XML without RDF's
  namespace can be refused, since the W3C's tests have such a document (`an_error_page_that_fits_the_grammar_of_rdf_xml_is_refused`).
- With `--lenient`, some triples and then a page without `<html>`, an error in XML or a status line of HTTP (`an_error_page_after_part_of_a_download_is_not_passed_over`). A literal with raw line breaks and such tags now fails a load too.
- With `--lenient`, one triple and one line of plain text or JSON, which passed as "at most ten and at most half". With `--replace`, that allowance is now only for damaged statements (`a_few_triples_and_a_line_of_text_do_not_replace_a_graph`).
- A folder in which one file was still `b.nt.part`, or was a named pipe. It was passed over with a warning (`a_folder_with_an_unfinished_download_does_not_replace_a_graph`).

Two members of each of the four compressions were cut at every byte and sent with `PUT`. All were refused but the cut between the members, which is a whole file.

One line of XML such as `<Error>SlowDown</Error>` still counted as a damaged statement, and `b.nt.tmp` and `b.nt.download` as no data. They are now in the last two tests, which fail without that. Ordinary RDF/XML with a typed node at its
root still loads. XML errors with yet other roots, such as WebDAV's `multistatus`, still passed for data.

No list of roots can be complete. So XML now replaces a graph only if some element or attribute is written in RDF's namespace, whatever its root. An `ID` or a `resource` without a prefix does not count. That holds for `--replace`, for a `PUT`
to a graph that has triples when the request is read, and for a `LOAD` in an update that can remove triples (`xml_with_nothing_in_the_namespace_of_rdf_replaces_no_graph`, which fails without that). Elsewhere such a document is still
loaded, as the standard demands. The cost is that a valid one, which can describe only blank nodes, must be put in an `rdf:RDF` to replace a graph, and that a `PUT` of RDF/XML looks at its graph once more.

The RDF/XML that hexad writes for an empty graph and for a full one replaced a graph by `PUT`, and the empty one with `--replace --allow-empty`. So did documents that have RDF's namespace as their default or in an entity.

# J32: bad input was stored

- **Found by** reading the journal, and [reproduced](J30-J32-J100-taken-in-silence.md).
- **Showed** as exit 0, and triples from a hole of zero bytes in a literal, from WebDAV's `multistatus`, and with `--lenient` from the lines after an unclosed literal.
- **Cause.** A hole was looked for only in invalid statements, so one in a comment passed too. `DAV:` ends in a separator, as a vocabulary's namespace does.
- **Fix.** Every text is searched for holes before it is parsed. A root in `DAV:` counts as a service's answer.
- **Tests.** `a_hole_is_refused_even_where_the_grammar_allows_it`, and a case of `an_error_page_that_fits_the_grammar_of_rdf_xml_is_refused`.
- **Changed test.** `xml_with_nothing_in_the_namespace_of_rdf_replaces_no_graph` demanded that a `multistatus` be stored in a new graph. It now has another unlisted root, and the same assertions.
- **Cost.** One `memchr` over the input, which was not measured. A literal that really has 512 zero bytes in a row must escape them.

## What cannot be fixed

Each of these is byte for byte an input that must load. `J32-bad-input-is-stored.py` shows both.

- `<Outage xmlns="http://e/api#"><reason>Locked</reason></Outage>` is an error page, and is also RDF/XML that describes an outage. The W3C's tests demand that form. It can add triples, but replaces no graph.
- A line that ends inside a literal, with only valid lines after it, is a long literal whose end is missing. It is also one cut line among sound ones, which `--lenient` exists to skip. The load warns of it.

# J32: bad input was stored

- **Found by** reading the journal, and [reproduced](J30-J32-J100-taken-in-silence.md).
- **Showed** as exit 0, and triples from a hole of zero bytes in a literal, from WebDAV's `multistatus`, and with `--lenient` from the lines after an unclosed literal.
- **Cause.** A hole was looked for only in invalid statements, so one in a comment passed too. `DAV:` ends in a separator, as a vocabulary's namespace does.
- **Fix.** Every text is searched for holes before it is parsed. A root in `DAV:` counts as a service's answer.
- **Tests.** `a_hole_is_refused_even_where_the_grammar_allows_it`, and a case of `an_error_page_that_fits_the_grammar_of_rdf_xml_is_refused`.
- **Changed test.** `xml_with_nothing_in_the_namespace_of_rdf_replaces_no_graph` demanded that a `multistatus` be stored in a new graph. It now has another unlisted root, and the same assertions.
- **Cost.** One `memchr` over the input, which was not measured. A literal that really has 512 zero bytes in a row must escape them.

## A literal that is never closed

- **Found by** the independent check of the arguments below: such a file is invalid, so nothing says that it must load.
- **Fix.** If a line ends inside a literal and has no dot, and valid statements but no quote follow it to the end, the load fails and names that line. By any reading of the quotes, that text ends inside the literal.
- **Not chosen.** Refusing every line that ends inside a literal. One cut line anywhere would fail a whole dump, and the manual says that such a line is left out.
- **Test.** `a_text_that_ends_inside_a_literal_gives_none_of_its_lines_as_a_statement`.
- **Cost.** A file whose very last literal is on a cut line, with only IRIs after it, must be mended by hand.

## What cannot be fixed

Each of these is byte for byte an input that must load. `J32-bad-input-is-stored.py` shows both.

- `<Outage xmlns="http://e/api#"><reason>Locked</reason></Outage>` is an error page, and is also RDF/XML that describes an outage. The W3C's tests demand that form. It can add triples, but replaces no graph.
- A line that ends inside a literal, with only valid lines after it of which some have quotes, is a long literal whose end is missing and whose quotes are not escaped. It is also one cut line among sound ones, which `--lenient` exists to skip. The load warns of it.

# `SERVICE` ignored the charset of an answer in XML

- **Found by** a tester, with a mock endpoint.
- **How it showed.** "Sjögren" in ISO-8859-1 got U+FFFD, matched nothing, and could be stored so.
- **Cause.** Only the media type reached the reader.
- **Fix.** The charset overrules the document's declaration, as for `LOAD`. An unknown one fails the request.
- **Test.** `an_answer_in_xml_is_read_in_the_charset_of_its_media_type` in tests/tests/federation.
- **Cost.** An endpoint that names a wrong charset is now believed.

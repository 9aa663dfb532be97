# `SERVICE` ignored the charset of an answer in JSON

- **Found by** a tester of the same fix for XML.
- **How it showed.** With `charset=ISO-8859-1`, a join on "Sjögren" lost its row, and an insert stored U+FFFD for the ö.
- **Cause.** Only the reader of XML was given the charset.
- **Fix.** JSON is decoded by it too, with the same names. A byte order mark overrules it, and an unknown one fails the call.
- **Test.** `an_answer_in_json_is_read_in_the_charset_of_its_media_type`.
- **Cost.** An endpoint that sends UTF-8 and calls it something else is now believed.

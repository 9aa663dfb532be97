# Q1: a search read Lucene's operators as words

- **Found by** the independent tests of answers and of clients.
- **How it showed.** `"asthma -(allergic)"` found exactly the labels that it excluded. `!a`, `a||b`, `l?mph`, `a^2` and `label:a` gave wrong or empty answers with a 200.
- **Cause.** Operators were looked for only in whole pieces between spaces. Every other sign parted two words.
- **Fix.** `text/src/lucene.rs` goes through the syntax form by form, and meets backslash escapes. It runs only in the parser. A shard that refused what an older coordinator had accepted would drop rows in silence during an upgrade.
- **Test.** The tests in `lucene.rs`, and `search::every_spelling_works_and_a_malformed_one_is_refused`.
- **Cost, and what remains.** `stored at -80` and a closing `?` now get a 400, since Lucene reads them as operators. [So did many names at first](search-refuses-names.md). A colon is told from a field by the look of an identifier, so `Label:BRCA1` and `year:2020` are still two words.

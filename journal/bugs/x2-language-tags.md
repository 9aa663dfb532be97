# X2: `LANG(?l) = "en-GB"` found nothing

- **Found by** the independent test of clients.
- **How it showed.** The usual clean-up, with `!= "en-GB"`, deleted the labels that it should keep. A join with a `SERVICE` on such a literal lost its rows.
- **Cause.** Tags are stored in lower case, and were compared, and sent, as plain strings.
- **Fix.** The values of `LANG` are followed through the algebra, from the bottom up, and whatever meets one is spelled as it is: an operand in `lower/language_tags.rs`, and the other side of a join, `OPTIONAL`, `MINUS` or `EXISTS` in `lower/tag_joins.rs`. A value that only *may* hold a tag is tested both as written and with its subtags lowered, so `Bob` is still not `bob`. A stored string keeps its spelling in the answer. A literal with a subtag is sent to an endpoint in lower case and in the conventional one, in [two requests](two-spellings-in-one-request.md). Keeping the written case was rejected: existing stores have lost it, and one term would have two ids. Returning the conventional case would make `= "en-gb"` miss instead.
- **Test.** `language_tags.rs`, and `federation::respelled_terms`.
- **Cost, and what remains.** A pattern that is joined on a tag is scanned, not sought by it. Still missed: an IRI or a typed literal that is made of a tag, `<` and `>`, a tag that is not the last in a longer stored text, and an endpoint that holds `@EN` in capitals.
- **Failed attempts,** which the independent test of this fix found. Sending `UNDEF` for such a literal fetched the whole pattern for each row, and lost rows at an endpoint that cuts answers. `VALUES` with both spellings doubled rows. The flag `i` made `^[A-Z]` match every tag. One set of bindings for the whole query made the answer depend on the order of a union's arms.
  Counting a variable as a tag only if nothing else binds it failed twice: each new shape fell back to the exact string, in silence. Having `LANG` return the query's own spelling was rejected, since it misses stored strings, and an unrelated `"DE"` would change it.

# X2: `LANG(?l) = "en-GB"` found nothing

- **Found by** the independent test of clients.
- **How it showed.** The usual clean-up, with `!= "en-GB"`, deleted the labels that it should keep. A join with a `SERVICE` on such a literal lost its rows.
- **Cause.** Tags are stored in lower case, and were compared, and sent, as plain strings.
- **Fix.** `lower/language_tags.rs` lowers whatever is compared with a tag. A variable counts as a tag only if nothing else binds it. A literal with a subtag is sent to an endpoint in lower case and in the conventional one, in [one request](blank-nodes-and-two-spellings.md). Keeping the written case was rejected: existing stores have lost it, and one term would have two ids. Returning the conventional case would make `= "en-gb"` miss instead.
- **Test.** `language_tags.rs`, and `federation::respelled_terms`.
- **Cost, and what remains.** Still missed: a tag whose variable an `OPTIONAL` or a triple pattern also names; an `IF` whose other branch has capitals; a variable bound to `LANG(…)` that is *joined* with a stored `"en-GB"` or an earlier `VALUES`; a tag that has passed through an aggregate or `CONCAT`; and an endpoint that holds `@EN` in capitals.
- **Failed attempts,** which the independent test of this fix found. Sending `UNDEF` for such a literal fetched the whole pattern for each row, and lost rows at an endpoint that cuts answers. `VALUES` with both spellings doubled rows. The flag `i` made `^[A-Z]` match every tag. One set of bindings for the whole query made the answer depend on the order of a union's arms.
  Following tags through joins, aggregates and text [deleted sound labels, and was undone](tags-followed-too-far.md). Having `LANG` return the query's own spelling was rejected, since it misses stored strings, and an unrelated `"DE"` would change it.

## Why no simpler design is left

`LANG` gives one plain string, and a store no longer knows if `en-GB` or `en-gb` was written. To miss neither, that string would have to equal two strings that differ from each other. Joins, `DISTINCT` and groups need equality to be transitive. These designs were reasoned through, and not built:

| design | why it fails |
| --- | --- |
| No rules, and `LANG` gives lower case | The standard allows it, but the usual clean-up with `!= "en-GB"` deletes labels again. |
| No rules, and `LANG` gives the conventional case | It mends every open case of `en-GB`, and breaks the same cases of `en-gb`. That is what hexad has always returned, so users' clean-ups, and the keys and IRIs that they have stored, have it. |
| Store the written case as part of the term | Existing stores have lost it, so old and new labels would differ. A `DELETE DATA` of `@en-GB` would miss the old one. |
| Keep one written case for each tag in the store | Existing stores lack that too. The first write would change `LANG` for every old label, also in other graphs. Sources that differ would still miss. |
| A kind of string that ignores case | It would replace the rules for comparisons. But joins and index look-ups go by ids, so they would need every spelling. After `CONCAT` or `IRI` it would have to mark a part of a text, and a stored text has no marks. |

# Which uses of `LANG` a delete may have

**The problem.** Tags are stored in lower case, so a clean-up that spares `"en-GB"` by the exact string deletes the labels that it should keep. `missed_tags.rs` [followed tags and strings with capitals](bugs/clean-up-that-misses-a-tag.md) through a query, and refused an update where they met. After several patches, 12 clean-ups in the scripts of known bugs still lost their labels, another string could switch the guard off, and a sound update was refused.

**Options.**

| design | outcome |
| --- | --- |
| Follow values further | It cannot end: the capitals may be in the data or in an IRI. One attempt [deleted sound labels](bugs/tags-followed-too-far.md). |
| Store tags in another way | Each way [moves the loss to somebody else](bugs/x2-language-tags.md#why-no-simpler-design-is-left). |
| List the uses in which case cannot matter, and refuse the others | Chosen. It looks at one call and its neighbours, and at no constant. All 12 are refused with their labels intact. |
| That list for queries too | A draft did so. It takes away matching that the manual describes, and a query deletes nothing. |

**Which clauses.** With only the clause that deletes, `INSERT { … ?tag } WHERE { … BIND(LANG(?l) AS ?tag) }; DELETE … FILTER(?tag != "en-GB")` passes, and so does a staging graph that is filled by tag and then moved over the original.
With every clause of an update that can remove triples, `DROP GRAPH :report; INSERT … GROUP BY LANG(?l)` is refused for nothing. So the rule covers the clauses up to the last operation that can remove a triple: nothing later can decide a removal.

**Cost.** `BIND(LANG(?l) AS ?t)` and `REGEX(LANG(?l), …)` in a delete now need `LCASE`, even where they were right. The check runs on the parsed update, so lowering a query no longer tracks origins. That was not timed.

**A constant in the wrong case (KN19).** `LCASE(LANG(?l)) != "en-GB"` deleted every label, and the rule's own refusal had told people to write `LCASE`. A comparison of that call, or of a variable that it is bound to, with a constant that can never match is now refused. Test: `a_clean_up_that_compares_a_folded_tag_with_a_constant_in_another_case_is_refused`.

**What passes, by design.** A comparison with a tag in capitals that is stored or computed deletes every label, as it does in any store. Inside a `SERVICE`, `LANG` is the endpoint's.

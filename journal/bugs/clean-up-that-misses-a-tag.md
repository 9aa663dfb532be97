# A clean-up that spared `"en-GB"` deleted those labels (partly fixed)

- **Found by** the independent test of [the fix for `IN` and `REGEX`](tag-in-a-mixed-list-or-a-computed-pattern.md).
- **How it showed.** `FILTER(REPLACE(?tag, "-", "_") != "en_GB")` and five other forms deleted `"colour"@en-GB`.
- **Cause.** Tags are stored in lower case, and these comparisons heed case. [Respelling them](tags-followed-too-far.md) deleted other labels.
- **Fix.** `lower/missed_tags.rs` follows the values of `LANG`, and strings that look like tags with capitals, and notes where the two meet. An update that deletes then gets a 400 that gives the spelling to use. No plan changes, so a wrong guess can cost a refusal, but no triple.
  Of a string, the words after any `@` count if all look like tags. A `CONCAT` or `REPLACE` that can add capitals ends the trail. An update that has both spellings passes.
- **Tests.** In `language_tags`, `a_clean_up_whose_capitals_could_match_no_tag_is_refused_and_works_in_lower_case` and `a_clean_up_whose_capitals_do_no_harm_is_not_refused`.
- **Changed test.** `q-4-clean-up-by-language-tag.py` demanded that its six updates succeed. They are now in the first test, which demands the 400, and then the right deletion in lower case. The script has four cases that remain.
- **Cost.** The standard allows these updates, and one is refused even if the store has no such label.
- **What remains.** Queries and inserts still miss the tag. So do deletes whose capitals are in the data or an IRI, or in a part or an unusual spelling of a tag, such as `"GB"` or `"EN"`. Those cannot be told from other text.
- **Its independent test** found eleven clean-ups that spell the tag out and passed. Four are now refused: three had a word that is no tag, such as the `a-z` of a class, which hid the whole string, and one used `ENCODE_FOR_URI`. The other seven are in `clean-up-with-an-edited-tag.py`, which is expected to fail.
  No fix for them was built. Following `SUBSTR` or `STRBEFORE` would refuse the sound `STRSTARTS(?wanted, STRBEFORE(?tag, "-"))`, and keeping capitals through `REPLACE` would refuse `REPLACE(?wanted, "-.*", "")`.
  It also found a sound delete that is refused: `VALUES ?t { "de-AT" } FILTER(STRSTARTS(?t, LANG(?l)))`, meant for `@de`. That stays, since with a `!` the same test loses labels.
- **Undone in part.** Seeing a tag beside other words (5996581a) let any URL with `/en-gb/` pass for the lower-case spelling, and so switched the guard off. Without that, a `REGEX` or a list with other words deletes too much again.

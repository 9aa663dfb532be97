# X2: a piece of a URL turned the guard of language tags off

- **Found by** the independent test of the fix for whole URLs.
- **Showed** as a clean-up with `ENCODE_FOR_URI(LANG(?l)) != "en-GB"` and `CONTAINS(STR(?s), "/en-gb/")`, which deleted the label that it spared.
- **Cause.** The guard passes an update that has both spellings, and took the piece for the second.
- **Failed attempts.** A text with a word that is no tag did not count, and then nor did one with a slash and no capitals. The independent test of the latter still lost the label with `"?hl=en-gb"` and `"en-gb.ttl"`. It also got a 400 for a sound update with `"en-GB/en-US"` and `"en-gb/en-us"`.
- **Fix.** `lower/second_spellings.rs` counts a text only if it is compared or joined with a value that is made of a tag. Both earlier rules are gone, so the guard also sees the tag in `"^(en-GB|fr)(-[a-z]+)?$"` again.
- **Tests.** In `language_tags`, `a_clean_up_whose_capitals_could_match_no_tag_is_refused_and_works_in_lower_case` and `a_clean_up_whose_capitals_do_no_harm_is_not_refused`. Also `tests/known_bugs/fixed/X2-piece-of-a-url.py`.
- **Cost.** A sound update is refused if its `"en-gb"` reaches the tag only through the data or `STRLANG`.
- **What remains.** A second spelling that meets a tag in an unrelated test still counts, even inside a URL. `clean-up-with-an-edited-tag.py` has such a case, and is expected to fail.

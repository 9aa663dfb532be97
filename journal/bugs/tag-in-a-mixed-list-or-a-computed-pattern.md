# `IN` and `REGEX` still missed `en-GB`

- **Found by** the independent test of [X2's fix](x2-language-tags.md).
- **How it showed.** `?wanted IN (LANG(?l), "*")` and `REGEX(LANG(?l), ?wanted)` were false, so a clean-up deleted what it should spare.
- **Cause.** Case was ignored only if the whole list was tags, or the pattern a constant.
- **Fix.** A mixed list is split in two. A computed pattern is tested for classes when it is known.
- **Test.** `language_tags::a_tag_is_compared_whatever_its_case`.
- **Cost, and what remains.** The operand is evaluated more than once. So it is left alone if it is random, or holds an `EXISTS`, or an `IN`, `REGEX` or `REPLACE` on a tag, whose copies could multiply.
- **Its independent test** found that any `IN` in the operand had stopped the fix, and that `REGEX("en-GB fr", LANG(?l))` missed where `CONTAINS` did not. Both are fixed. A tag that has passed through `REPLACE`, or is sought in a text that is no constant, is still missed, and [such a clean-up is refused](clean-up-that-misses-a-tag.md). Rules of that kind [have deleted sound labels](tags-followed-too-far.md).

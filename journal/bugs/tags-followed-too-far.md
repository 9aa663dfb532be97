# Following language tags through joins and text deleted sound labels

- **Found by** the independent test of 71577707, the second fix for [X2](x2-language-tags.md). That commit followed the values of `LANG` through the algebra, and respelled whatever met one.
- **How it showed, and the causes.**

  | what happened | cause |
  | --- | --- |
  | On a text made with `LANG`, `[^a-zA-Z0-9]` matched capitals. A clean-up deleted sound labels, and `REPLACE` stored garbage. | `a-zA-Z0-9` looks like a tag, and was lowered. |
  | After an `OPTIONAL` that met a stored `"EN"`, a clean-up with `?t != "en"` deleted the English labels. | The variable took the stored spelling. |
  | Removing duplicates by a key of tag and label took `anti-C` for `anti-c`. | The label's part looks like a tag too. |
  | A `SERVICE` that was joined on a tag got no `VALUES`, and lost rows at an endpoint that cuts answers. | The sides were joined on computed keys, which are not passed sideways. |
  | 100 look-ups among 500,000 keys took over 20 s, not milliseconds. | The same: a product replaced the index. |

- **Fix.** The commit is reverted whole. Nothing in a longer text says where its tag is, and a joined variable cannot have both spellings. These bugs hit queries that are right by the standard, even with plain `@en`, so they were worse than X2. Its parts for aggregates and `IF` were not shown to be wrong, and could be tried alone.
- **Test.** `language_tags::a_clean_up_keeps_the_labels_that_it_spares`, and `tests/known_bugs/fixed/X2-*.py`.
- **Cost.** X2 is open again for a tag that is joined, aggregated or concatenated, or comes from an `IF` whose other branch has capitals. Both expected failures are back.

# A search missed katakana inside a compound

- **Found by** the independent test of [the fix for Thai and kana](z2-thai-and-kana.md).
- **How it showed.** ウイルス did not find インフルエンザウイルス.
- **Cause.** Unicode's rules cut hiragana after each letter, but keep katakana together. So the compound was one word.
- **Fix.** From format 16 on, katakana also matches a part of a word. The index gives every text with kana as a candidate.
- **Rejected.** Cutting it into letters, or indexing its suffixes, would rebuild every store's index. The first would also change scores in a mixed cluster.
- **Test.** `katakana_is_found_inside_a_compound` in tests/tests/search.rs.
- **Cost.** A search in katakana alone reads all those texts. With 100,000 of them it took 0.5 to 2 s, for 0.1 to 0.3 s before, in a development build on a busy machine.

# Lucene's forms were taken for names and titles

Status: fixed, but for fields in capitals

- **Found by** the independent test of the fix that accepted `(R)-warfarin`.
- **How it showed.** `(BRCA1)-asthma`, `asthma AND label: allergic` and `LABEL:asthma` were searched for as words.
- **Cause.** Any capitals in brackets counted as part of a name, and any colon before a space in a longer text as a title's.
- **Fix.** Only descriptors such as `(2S,3R)` do, and a text with `AND`, `&&` or `+word` is no title.
- **Test.** `lucene::tests::what_lucene_would_read_differently_is_refused`.
- **What remains.** `LABEL:asthma` has the form of `NADH:ubiquinone`, so refusing one refuses both. `tests/known_bugs` has it.

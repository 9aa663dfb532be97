# Lucene's forms were taken for names and titles

Status: fixed, but for unusual fields in capitals

- **Found by** the independent test of the fix that accepted `(R)-warfarin`.
- **How it showed.** `(BRCA1)-asthma`, `asthma AND label: allergic` and `LABEL:asthma` were searched for as words.
- **Cause.** Any capitals in brackets counted as part of a name, and any colon before a space in a longer text as a title's.
- **Fix.** Only descriptors such as `(2S,3R)` do, and a text with `AND`, `&&` or `+word` is no title.
- **Test.** `lucene::tests::what_lucene_would_read_differently_is_refused`.
- **Fields in capitals.** `LABEL:asthma` has the form of `NADH:ubiquinone`, so only the name can tell them apart. Those that end like a usual field, such as `LABEL`, `NAME` or `TEXT`, are refused.
- **What remains.** Any other field in capitals, since its name is set in the other store's configuration. A limit on length would refuse `UBIQUINOL:CYTOCHROME`, and still take `GENE:a`. `tests/known_bugs` has it.

# Z1: `"lang:none"` found nothing

- **Found by** the independent test with outside programs.
- **How it showed.** A 200 without rows. So did `"lang:en,de"`, and `"lang:de"` overrode the tag of `"asthma"@en`.
- **Cause.** Whatever followed `lang:` went to `LANGMATCHES`.
- **Fix.** `none` tests for the empty tag. What is no language range is refused, and so are two languages that differ.
- **Test.** `search::every_spelling_works_and_a_malformed_one_is_refused`.
- **Cost, and what remains.** None.

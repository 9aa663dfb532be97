# Q2: a `UNION` of searches was not best first

- **Found by** the independent tests of answers and of clients.
- **How it showed.** With `LIMIT 10`, the best hit was missing if the second arm found it.
- **Cause.** Each search added a sort key of its own, which was unbound in the other arms.
- **Fix.** The first searches of all arms share one key, by `COALESCE`, and so do the second ones.
- **Test.** `search::every_spelling_works_and_a_malformed_one_is_refused`.
- **Cost, and what remains.** None.
- **A changed test.** One case expected the scores 0.46 and 0.5 in that order, which was this bug. It now expects the best first.

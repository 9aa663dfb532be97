# A limited token's status told which IRIs a hidden graph uses

- **Found by** the independent test of the fix for [its joins](limited-tokens-joins-time-out.md).
- **How it showed.** Under `LIMIT 1`, a filter that fails for one guessed subject gave a 422 only if a hidden graph had that IRI.
- **Cause.** A capped try evaluates the rows with the first ids. Its rows were dropped, but not its errors.
- **Fix.** Such a token's `LIMIT` stops early only if the pattern has no expression. So does its `ASK`, which told the same. Dropping the errors was rejected: whether a try is cut would still decide which rows are evaluated.
- **Test.** access: `graphs::a_row_that_fails_under_a_limit_does_so_whatever_its_id`.
- **Cost.** Its `LIMIT` or `ASK` over a huge join with a `FILTER` or `BIND` can time out.

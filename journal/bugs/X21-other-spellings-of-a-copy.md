# X21: other spellings of a copy of a missing graph empty a graph (open)

- **Found by** the independent test of [the fix for staging graphs](X21-staging-graph.md).
- **Shows** as an emptied graph after a 204, if the copy has a `BIND` before its pattern, an `OPTIONAL` or an `ORDER BY`, or a variable for a graph. So it does if a `DELETE … FILTER NOT EXISTS` syncs by difference,
  if the missing source is beyond the 256th, or if a `LOAD SILENT` without `INTO` was to fill the staging graph.
- **Cause.** `WholeGraphs` knows a copy by its form, and only the plainest forms.
- **Fixed** for [a failed `LOAD` into a staging graph](X21-regressions-of-the-trail.md), whatever pattern needs that graph by its name.
- **A fix left to try.** Look through `ORDER BY`, the left side of `OPTIONAL` and joins with constants, and take a variable's graphs from `VALUES` and `USING NAMED`. Each wider rule so far has refused sound updates, so it needs an independent test.
- **Test.** `X21-other-spellings-of-a-copy.py`, which is expected to fail.

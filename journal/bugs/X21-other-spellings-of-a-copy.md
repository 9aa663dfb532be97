# X21: other spellings of a copy of a missing graph empty a graph (partly open)

- **Found by** the independent test of [the fix for staging graphs](X21-staging-graph.md).
- **Shows** as an emptied graph after a 204, if the copy has a `BIND` before its pattern, an `OPTIONAL` or an `ORDER BY`, or a variable for a graph. So it does if a `DELETE … FILTER NOT EXISTS` syncs by difference,
  if the missing source is beyond the 256th, or if a `LOAD SILENT` without `INTO` was to fill the staging graph.
- **Cause.** `WholeGraphs` knows a copy by its form, and only the plainest forms.
- **Fixed** for [a failed `LOAD` into a staging graph](X21-regressions-of-the-trail.md), whatever pattern needs that graph by its name.
- **Fix.** A pattern is whole if nothing else in the clause can leave a triple out. A variable's graphs come from `VALUES`, `BIND`, `FILTER` and `USING NAMED`. A `DELETE` of what a graph lacks, with a copy of that graph in either order, is a replacement.
- **Tests.** `missing_sources.txt` and `fixed/X21-other-spellings-of-a-copy.py`.
- **Left open,** and mostly closed by [a later fix](X21-last-finds.md):
  - A join with stored triples. Taking it for a copy would refuse a switch between two sources, of which only the chosen one exists.
  - A computed name, which needs a part of the clause evaluated first, and sources beyond the 256th.
  - A `LOAD SILENT` without `INTO`. Nothing says for which graph it was meant.

# A long answer's filter used stale labels

- **Found by** the independent test of [the filter's fix](W10-filter-misses-names.md).
- **How it showed.** After a label was shown and then changed, a new answer's filter found its row only by the old one.
- **Cause.** The page's labels from earlier queries overwrote those that had just been fetched.
- **Fix.** The worker uses the page's labels only where it has none, and drops them once it has fetched all.
- **Test.** `theFilterForgetsALabelThatHasChanged` in tests/clients/workbench_answers.cjs.
- **Cost.** None.

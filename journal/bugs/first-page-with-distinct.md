# A short answer's first page with `DISTINCT` disagreed with the rest

- **Found by** the independent test of J22's fix: 38 of 4,000 rows were on none of 8 pages.
- **Cause.** Reaching the second cap was taken to mean a long answer, but the cap counts rows before `DISTINCT`.
- **Fix.** With `DISTINCT`, any rows are taken only once a task gives a million.
- **Test.** `paging::a_first_page_of_few_distinct_rows_among_many_needs_no_offset`.
- **Cost.** Such a `LIMIT` without a lead reads up to that many rows in each task. Beyond them, J22 remains.

# Q4: an ordered first page was of another answer than the later ones

- **Found by** the independent test of answers.
- **How it showed.** Over a subquery with `LIMIT 1000`, 152 of the first 250 rows differed from those with `OFFSET 0`.
- **Cause.** The inner `LIMIT` stopped early for the first page, and sorted by ids for the others.
- **Fix.** Under the `ORDER BY` or `GROUP BY` of a limited query, a pattern is lowered as for a page.
- **Test.** `paging::an_ordered_or_grouped_first_page_sees_the_same_rows_of_a_limited_subquery`.
- **Cost, and what remains.** Such a subquery now reads all of its pattern, as it did for later pages. On a large store that is far slower. The independent test of this fix saw 7 ms become 9.4 s. Without the outer `LIMIT`, or with one that cuts nothing, it still stops early. [An order that an early stop can follow](J22-first-page-without-offset.md) has since removed most of that cost.

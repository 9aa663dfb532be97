# A search's limit did nothing inside `EXISTS`

- **Found by** the independent test of answers, as a lead.
- **How it showed.** `FILTER EXISTS { ?s text:query ("x" 1) }` kept three rows, where the join keeps one.
- **Cause.** The limit is a subquery, and a tested row's values go into the variables that a subquery projects.
- **Fix.** There it projects hidden copies, and binds the user's variables after the slice.
- **Test.** `search::a_limit_takes_the_same_rows_inside_exists`.

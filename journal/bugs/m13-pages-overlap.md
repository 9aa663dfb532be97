# M13: pages overlapped, and left rows out

Status: fixed

**How it showed.** With no writer, paging through 350,000 rows with `LIMIT` and `OFFSET` but no total order left 8 to 37% of them on no page.

**Cause.** The slice was cut from the rows in the order of their arrival from the shards, and the sort left ties in that order too.

**Fix.** A sliced query breaks ties by its columns. [The design, its options and its cost](../paging.md) have their own entry.

**Test.** algebra: `paging`. Five of its six tests fail on bca937f. The sixth, `a_short_answers_first_page_needs_no_offset`, passed there in the one run, and guards
against the fix itself: see the design.

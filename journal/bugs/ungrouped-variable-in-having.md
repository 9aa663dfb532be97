# A variable that was not grouped was unbound in `HAVING` and `ORDER BY`

Status: fixed

Found by: a tester of the clients, with real processes.

**How it showed.** With one age for each subject, `… GROUP BY ?s HAVING(?age > 60)` gave no rows, and `ORDER BY DESC(?age) LIMIT 1` gave the youngest.

**Cause.** Section 18.2.4.1 of the standard replaces such a variable with its `SAMPLE`. hexad let the grouping drop it, as Oxigraph does.

**Fix.** The parser adds the `SAMPLE` (`sample_ungrouped` in `crates/sparql/src/parse/query.rs`). Keys and aliases keep their meaning, and the pattern of an `EXISTS` does not see the sample.

**Cost.** One more aggregate in such a query.

**Test.** algebra: `having_and_order_by_sample_a_variable_that_is_not_grouped`, which fails without the fix.

**Attempts to break it.** A tester of the fix found that it missed a bare `ORDER BY ?x`, and a variable that a final `VALUES` also names. It had also brought a new bug: the sample was bound under the variable's own name, so an `ORDER BY` could
change what an `EXISTS` found. The variable is now replaced in the expression itself. All three are cases of the test.

# X21: the guard guessed what a clause would do (partly open)

**Found by** the independent test of f78abb6c, which had caused the first row and the needless 400s.

| how it showed | cause | fix |
| --- | --- | --- |
| A selective delete, as with `BIND(LANG(?o) AS ?l) VALUES ?l { "de" }`, passed for a clear. The guard forgot a missing source, and a graph was emptied with a 204. | `certain_rows` was a small evaluator of its own, which dropped literals and all that it did not know. | It is gone. The text only says which variables vary with the triple, and nothing may test those. The rest of the clause is run as a query. |
| So was a graph by a copy with `\|\|`, two filters, a `UNION` of `BIND`s, a computed name or a condition. A switch by a literal got a 400. | The same. | The same. A clear that depends on stored triples forgets no missing source. |
| `DROP NAMED; LOAD SILENT :missing INTO GRAPH :b; MOVE SILENT :b TO DEFAULT` committed. | The failure was forgotten with `:b`. | One after a clear of all graphs is never forgotten. |
| A failed `LOAD` emptied a graph through `EXISTS`, `OPTIONAL` or a variable. | Only graphs that a clause needs by name were followed. | Any read is, and such a graph may not be cleared and end empty. |
| It did through a `DELETE` of what the staging graph lacks, with no copy or with more filters. | Only a plain trim beside a copy counted. | After any negation over that graph, the graph may lose no triple. |
| A sync through a graph of additions, and a `LOAD SILENT` without `INTO` before a `MOVE`. | Neither was followed. | Both are. |
| A 400 for an empty inbox and then a rewrite in place. | The rewrite was a clear. | Order decides: a delete of all triples after the last fill would take the source's triples too, so it made no room for them. The earlier attempt went by where the terms came from, and let a rewrite before the fill through. |

**Simpler rules,** each ruled out by the tables, without a trial:

| rule | it fails on |
| --- | --- |
| After a failed `LOAD`, no graph loses a triple. | about a dozen sound updates, such as an optional document beside an unrelated `MOVE` |
| A delete is a clear if the graph is empty after it. | any selective delete from the graph that the missing source has just left empty |
| Put a made-up triple in the source, and see whether it arrives. | `FILTER(?p != :keep)`, which would pass for a clear |

- **Wrong first versions.** A clear under a condition forgot a missing source, although that can be why the condition holds. A negation within `GRAPH ?g` counted as one over the staging graph, which refused plain tidying.
- **Tests.** `missing_sources.txt` has the cases of all the independent tests so far, but for those below and some whose intent is unclear, such as a lone trim by an empty graph.
- **Cost.** One short query for each `?s ?p ?o` that a template repeats and that has `VALUES`, a condition or a filter beside it. An optional inbox with a computed name or a condition now gets the 400 that a plain one got. So does a cleared graph that rightly stays empty, if it is derived from all named graphs beside a failed `LOAD`.

## What was taken back

The independent test of that fix (5bab409d) found these regressions. The table and the cost above describe that commit, which keeps the code.

| how it showed | cause | mend |
| --- | --- | --- |
| A sound update with 30 sources beside a count took over 3 s instead of 0.3 s, and timed out. | The rest of the clause was run once for each source. | The guard reads no triple for it: only its constants are evaluated. So a copy under a stored condition is not followed, as before that fix. |
| A copy of a missing graph beside a count or an `OPTIONAL` emptied a graph again, in 96 of 2,500 generated spellings. | Those parts were run within the missing graph, or taken for the source of its name. | They are left out. If they could rule a solution out, a clear forgets no missing source. |
| So did the first of 1,001 sources. | `DISTINCT` with a limit chose any 256. | The first 256 rows of `VALUES` are taken. |
| A failed `LOAD`, a rebuild in place and a stamp emptied a graph. | Any triple that was left excused the rewrite. | The rule of order is gone, so a rewrite after an empty inbox gets its 400 again. |
| Needless 400s beside an optional `LOAD`. | One without `INTO` made all new graphs incomplete, and an insert into `GRAPH ?g` all cleared ones. `!BOUND` negated every `OPTIONAL`. | The first two rules are gone. `!BOUND` counts only for the patterns of its variable. |

Twelve rows of `missing_sources.txt` went back to the expected failures, each with the outcome that it had before that fix. Eight rows are new.

Against the build before 5bab409d, none of the test's 17,000 generated updates goes from a 400 to a 204, and none of the 8,500 without a missing source changes its status.
28 with a missing source go from a 204 to a 400, as do 9 of 57 written by hand. Some of those 400s are needless, and `X21-empty-sources-taken-for-missing.py` has three of them.

## The second independent test

It found these regressions in what was kept (91525903).

| how it showed | cause | mend |
| --- | --- | --- |
| `GRAPH ?x { SELECT * { ?s ?p ?o } }` was taken for neither a copy nor a clear, so a missing source emptied graphs. | A subquery hid the variable of a `GRAPH` around it. | It hides only that of a `GRAPH` within it. |
| So it did after a clear that also inserts into a graph whose name is a literal. | The whole solution was dropped. | Only that name is. |
| 200 failed `LOAD`s before 300 operations that read `GRAPH ?x` took 19 s instead of 0.1 s, and got a 422. | Each operation asked again whether each graph is for staging, and each query joined the commit's reads. | The answers are remembered. |

The tests are five rows of `missing_sources.txt` and `fixed/X21-many-failed-loads.py`. The mends cost nothing.

These regressions stay, since each would take a new rule with no time to test it. None was attempted.

- **Losses,** in `X21-sources-that-are-not-followed.py`: a `VALUES` or `BIND` for a variable of an earlier `OPTIONAL`, `BIND`, subquery or enclosing `GRAPH`, and a filter that picks the cleared graph from `USING NAMED`. Such a `VALUES` can also select triples, which was the first row of this file.
- **Needless 400s** beside a failed `LOAD`, in `X21-empty-sources-taken-for-missing.py`: any `NOT EXISTS` within its graph counts as sparing, and a report that ends empty is doubted if it reads that graph or any `GRAPH ?g`. With a spooled insert, a sparing delete is refused even if it deletes nothing; that has no case of its own.
- **Time,** with no test: 1,000 operations with `VALUES ?x { … } GRAPH ?x { ?s ?p ?o }` take 1.2 to 4 times as long. A filtered product of three `VALUES` of 250 rows beside an empty source takes 8 s instead of 0.03 s.

## Open

| expected failure | what | why |
| --- | --- | --- |
| `X21-sources-that-are-not-followed.py` | a stored name or condition, a `LOAD` without `INTO`, a `LIMIT`, a selective delete first, more than 256 sources | A catalogue may list empty graphs, and a queue may rightly run empty: the text and the state are those of sound updates. The bound keeps the guard's queries few. |
| `X21-staging-through-variables.py` | a variable for the destination, half a release that is read through a variable, and a list of deletions | The graph does not end empty, or is not cleared. Refusing every loss there would refuse optional labels. |
| `X21-empty-sources-taken-for-missing.py`, `rewrite-after-an-empty-inbox.py` | needless 400s | Each has a twin among the accidents, and the loss is worse. |

The independent test of the last mend found one more way round, which 0.2.0 has too. A `FILTER` on `?x` inside `GRAPH ?x` has no solution, but is taken for a choice of graph, so its `DELETE` passes for a clear: `X21-idle-delete-passes-for-a-clear.py`. No fix was tried.

# SV4: paths with `+` got no start at Virtuoso

- **Found by** the independent test of the fix of OS1.
- **How it showed.** A join with `?c :sub+ ?m . ?m :part+ ?p`, or with a `UNION` of such paths, got a 400 at Virtuoso, and with `SILENT` lost its rows. 14e1b461 answered it.
- **Cause.** Only a lone path with `+` was sent values, and Virtuoso refuses any path without a start.
- **Fix.** Values go to any part that every solution matches, if it is a `UNION` of plain triples and paths, or one such group, and some branch has only paths with a closure between variables. A path with `*` or `?` makes no variable take values.
- **Test.** federation: `values_are_sent_only_where_putting_them_into_the_pattern_changes_nothing`, and `fixed/endpoint-that-needs-the-start-of-two-paths.py`.

29 patterns were sent to Virtuoso 7.2.5 with values for either end, 32 times each on graphs without cycles, and compared with Oxigraph.

| pattern | without values | with values |
| --- | --- | --- |
| joins, unions and alternatives of paths with `+` | refused | The same different rows. Virtuoso repeats a row for each way to it, as it does for a lone path. |
| `?c :sub+ ?m OPTIONAL { ?m :part+ ?p }` | refused | Wrong in 12 of 16, so it is sent none. |
| `?c :sub+ ?m { ?m :part+ ?p } UNION { ?m :sub ?p }` | answered | Wrong in 10 of 32, so it is sent none. |
| a lone `*` or `?` | refused | It differed in 4 of 64, and is sent none, as before. |
| `?c :sub+/:part+ ?p` | refused | Refused. |

## The fix lost rows

- **Found by** the independent test of this fix.
- **How it showed.** A join on both `?a` and `?b` with `?a :p+ ?b . ?b :q? ?c` lacked rows in 15 of 59 tries, on data without cycles. The table above had tried one variable at a time.
- **Fix.** If a path without a start is joined with anything, only one variable is sent, and the others are joined here. A request may then fetch more rows.
- **Tests.** federation: `joined_paths_without_a_start_are_sent_one_variable_and_joined_on_all`, and `tests/endpoints/paths.py`, in which 52 joins were wrong before.

13 patterns were then joined on one and on two variables. On 81 graphs without cycles, no set of rows was wrong.
**With cycles Virtuoso itself loses rows:** a lone `?a :p+ ?b` lacks the way from a node back to itself. On 67 such graphs, each wrong answer to one variable's values was just what it gives with those values written into the pattern. It refuses the pattern without a start, so there is no better request to make, short of following the path here. That stays a known issue.

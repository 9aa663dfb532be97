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

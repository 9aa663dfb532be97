# W1: the workbench's CSV lost rows

Status: fixed

Found by: the review of bca937f that drew up the list of bugs.

**How it showed.** Of 1,000 rows, the 610 in which every column was unbound were missing from the download, and blank nodes lacked `_:`. YASGUI's writer does both.

| option | verdict |
| --- | --- |
| run the query again for `text/csv` | Chosen in the end: see below. It may read a later snapshot, so the file need not be the table on the screen. |
| ask for CSV in the first place | The table would lose datatypes and languages. |
| write the answer that the page holds | Chosen first, in 9ddcaa78. It repeats ten lines of the node's rules, and the test held the two to the same bytes. |

**A relative in the node.** With one column, an unbound row was an empty line, which pandas skips. It is now `""`. The table's cells also show `_:`.

**Tests.** `tests/clients/workbench.cjs`, and `no_row_of_csv_is_an_empty_line`.

**Attempts to break it.** The first fix was a second writer of CSV, and its main reason was that a second run gives other rows under `LIMIT`. That did not show: on six idle processes with 360,000 triples, three such queries each gave the same rows in 20 of 20 runs. It is not promised, and writes do change the rows, but a second run is still an exact answer. So the table now downloads the node's own CSV, or Turtle for a graph, and the file's name gives the commit that it read. The price is that a slow query takes its time again.

# W1: the workbench's CSV lost rows

Status: fixed

Found by: the review of bca937f that drew up the list of bugs.

**How it showed.** Of 1,000 rows, the 610 in which every column was unbound were missing from the download, and blank nodes lacked `_:`. YASGUI's writer does both.

| option | verdict |
| --- | --- |
| run the query again for `text/csv` | It reads a later snapshot, and with `LIMIT` or `RAND` other rows, so the file would not be the table on the screen. |
| ask for CSV in the first place | The table would lose datatypes and languages. |
| write the answer that the page holds | Chosen. It repeats ten lines of the node's rules, and the test holds the two to the same bytes. |

**A relative in the node.** With one column, an unbound row was an empty line, which pandas skips. It is now `""`. The table's cells also show `_:`.

**Tests.** `tests/clients/workbench.cjs`, and `no_row_of_csv_is_an_empty_line`.

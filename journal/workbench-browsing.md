# Browsing in the workbench

The workbench could neither find nor open a thing, a store with only named graphs looked empty, 100,000 rows froze it for 10 s,
and typed text was lost. It was tried in Chromium on Brick 1.5 and ASHRAE 223P (70,954 triples in two named graphs, from the package `brickschema`).

## Large answers

| option | result |
| --- | --- |
| every row in YASGUI's table, as before | 100,000 rows: 10 s frozen, and 20 s for a sort. |
| a table of our own, with a sort in slices | Not built. It would hold a million parsed rows in the page, to do what `ORDER BY` does. |
| read line by line, keep 10,000 rows, count the rest | A million rows of four columns: 3.2 s in all, the longest pause 0.7 s, and 0.2 s for a sort. One run, on a busy machine. But 99% of the rows could not be seen, and a sort was of the first 10,000 only. |
| **a worker holds the lines unparsed, and YASGUI's table asks it for pages** | A million rows of four columns arrive in 5.2 and 6.7 s. A sort takes 2.1 to 5.1 s, reversing it 0.3 s, the last page 0.4 to 0.6 s, and typing a filter 3.7 to 6 s. The page's longest pause in any of these was 0.35 and 0.53 s. Two runs, with a load of 150 to 300 on 32 cores. |

The sort's keys used to be escaped by making an element for each cell, and now by replacing three characters. That was not timed by itself.
The table is DataTables, whose mode for servers takes a function, so long and short answers share one table. The worker parses every line again for each sort or filter, which is slower than keeping
parsed rows, but holds little more than the answer's text. Beyond two million rows or 600 million characters, rows are only counted, and the page says so; those limits are a guess at what a laptop's browser allows.
Sending `ORDER BY` and `OFFSET` to the node for each page was not built: it would run the whole query for every click, and `RAND()` or a `SERVICE` would change the rows.

DataTables sorts in a timer after the click. A first test read the table as soon as it was not busy, and once saw it unsorted; it now waits for the rows that it expects.

The reader relies on the node's writing one row to a line, and the test would fail without that.
Graphs are asked for as N-Triples, so that they too can be cut at a line.

## Labels and pages

Labels are fetched for the links that come onto the page, by one observer for all pages, so an answer costs a query for each 50 rows that are looked at.
A resource's page asks for each predicate by itself: under one `LIMIT`, a class's members would hide its subclasses.
Sizes are the default graph's counts plus those under `GRAPH ?g`, which the store keeps. Completion uses them too, and falls back on the old sample after 2 s. Neither was tried on a large store.

## Typed text

YASGUI saves when the editor loses the focus, and all tabs in one record. Saving that record more often would not stop two windows from overwriting each other.
Keeping the windows in step would let typing in one erase the other's text. A new record for each window's edits would pile up copies.
So each tab has one record, and a window that sees another change it keeps its own text under a new key. A closed window sees nothing, so no copies pile up.

What failed: YASGUI's `selectTabId` silently does nothing while no tab is selected, which left a second window without an editor.

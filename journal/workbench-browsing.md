# Browsing in the workbench

The workbench could neither find nor open a thing, a store with only named graphs looked empty, 100,000 rows froze it for 10 s,
and typed text was lost. It was tried in Chromium on Brick 1.5 and ASHRAE 223P (70,954 triples in two named graphs, from the package `brickschema`).

## Large answers

| option | result |
| --- | --- |
| every row in YASGUI's table, as before | 100,000 rows: 10 s frozen, and 20 s for a sort. |
| a table of our own, with a sort in slices | Not built. It would hold a million parsed rows in the page, to do what `ORDER BY` does. |
| read line by line, keep 10,000 rows, count the rest (chosen) | A million rows of four columns: 3.2 s in all, the longest pause 0.7 s, and 0.2 s for a sort. One run, on a busy machine. |

The sort's keys used to be escaped by making an element for each cell, and now by replacing three characters. That was not timed by itself.
The price is that the table sorts only what it shows, which it says. The reader relies on the node's writing one row to a line, and the test would fail without that.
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

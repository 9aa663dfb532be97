# Names in a search

**The problem.** `CYP2D6*4` got a 400, `IL6` did not find IL-6, and there were no phrases and no way to look up a list of genes.

| way to find `IL-6` for `IL6` | verdict |
| --- | --- |
| Cut words between letters and digits | `IL6` would find "IL-2, exon 6", every accession would become a frequent word and a number, and all word files would be built again. |
| Index both forms | Larger word files for all, and nodes of two formats would disagree. |
| **Search for each spelling** | Chosen. The index is as it was, and a search without digits or Greek is the same algebra as before. |

A search becomes a `UNION` with one arm for each set of words, so each arm starts from the index. One function says which alternative a text fits first, and so gives each row to one arm.
`DISTINCT` would have done that too, but it is a subquery, which under `GRAPH ?g` goes graph by graph. Negating the earlier arms grows with the square of the list.

The function is new, so in format 16 only the typed spelling is searched for, and a phrase or an `OR` is refused. A regular expression in its place would have missed accents without saying so.

A `*` is part of a name only beside a digit. Between letters it is still refused, since in Lucene it is a wildcard. `OR` beside `AND` is refused, since Lucene has no precedence for them.

# Which forms of a pattern are sent values

**The problem.** [The last rule](terms-sent-to-a-service.md) sent values wherever the standard gives the same answer with them. It was never tried at Virtuoso, which then [lost and invented rows](bugs/OS1-values-sent-to-a-service.md).

**The rule.** A form is sent values only if real stores then give the rows of a join with their own whole answer. `tests/endpoints` tries that at random, at Virtuoso 7.2.5, Jena 4.5 in memory and with TDB2, Oxigraph 0.5 and rdflib 7.6.

## Paths with `*`, `+` or `?`

Each way to narrow was sent to Virtuoso directly, for a variable that every solution binds. These are the answers that differed from the whole one, for patterns of triples and such paths alone, on data with cycles.

| form | differed |
| --- | --- |
| numbered `VALUES` before the pattern | 5 of 37, and 7 of 56 |
| `FILTER(?s IN (…))` after it | 9 of 37 |
| the same, with two more IRIs, so that it never becomes `=` | 4 of 37 |
| `FILTER(STR(?s) IN (…))`, without and with one more text | 12 and 3 of 37 |
| a subquery with a huge `LIMIT`, and then any of these filters | 1 of 56 |

The report had suggested the filter, which passed all its samples on a tree. Here no form did, and one filter on `STR` crashed the server. Virtuoso's solutions for such a path depend on its plan, so anything that is added can change them.
So these patterns are sent no values, as in 0.2.0.

**But for `?c :sub+ ?p`** with nothing else that must match. The independent test found that this join had worked, and now failed, since Virtuoso refuses the whole pattern. It is sent values again. In 100 joins on trees and other graphs without cycles, also with an `OPTIONAL`, `FILTER` or `BIND`, Virtuoso then gave just what it gives with each value written into the pattern.

**Not chosen:** going on at stores that are not Virtuoso. A proxy hides the header `Server`, and a probe without data can show only some unrelated quirk, which a later version may lose. Either mistake gives wrong answers with a 200.

## The other forms

| store | what went wrong | what is sent now |
| --- | --- | --- |
| Virtuoso | It leaves a variable unbound that has `UNDEF`. | A variable is left out unless every row of the request has a binding for it. |
| Virtuoso | Beside IRIs, the string `"http://e/n1"` matches that IRI. | A request has one type of term for a variable. |
| Virtuoso | In `?a :p ?a OPTIONAL { … }`, the two ends need no longer be the same. So it is with `?a :p/^:p ?a`. | No values for that variable. |
| Virtuoso | A `UNION` of blocks of literals, in the place of a subject, gives solutions without the variable. | Long strings go as text. Labels under `service_tags` get `FILTER(isLiteral(…))`. |
| Virtuoso | A `FILTER` or a later `OPTIONAL` on a variable that may be unbound acts otherwise with values: `?x = 5` gave a 5 that no triple has. | No values. |
| rdflib | A join of a join makes a set of its right side, which drops repeated solutions. | No values if the pattern joins groups and can repeat a solution. |

**Cost.** A join through such a pattern fetches its whole answer again. The earlier entry measured 170 MB for 6 kB in one case, and an endpoint that cuts long answers makes it a 400. Virtuoso refuses a path with `+` that has no start. So such a path [is sent values](bugs/SV4-paths-without-a-start.md) also if it is joined with others like it, or is in a `UNION`. A query can put the plain triples into a `SERVICE` of their own.

**What the test leaves out.** Only the hierarchy is followed by `*` and `+`, since Virtuoso follows cycles for minutes. `>` is guarded by `isNumeric`: Virtuoso's answer to `FILTER(?iri > 0)` has rows, which the standard forbids, and other rows with values. That difference remains.
Virtuoso refuses about one pattern in sixteen by itself, and those are not joined. QLever, GraphDB and Blazegraph were not run.

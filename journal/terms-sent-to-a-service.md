# Which terms are sent to a `SERVICE` as bindings

**The problem.** A join sent its values as `VALUES`, and trusted the endpoint to match them as terms. Each engine that spelled a term otherwise lost rows, with a 200, and got a patch: [two spellings of a tag](bugs/blank-nodes-and-two-spellings.md), [names for blank nodes](bugs/blank-node-in-a-service-pattern.md), hashes for their values, [padding for numbers](bugs/service-and-the-spelling-of-values.md). `@EN`, paths, lists and [`INF`](bugs/service-join-on-infinity.md) stayed open.

**The rule.** A join has the rows of a join with the endpoint's whole answer. Only IRIs and plain strings are bindings. Labels with a language, integers and literals of unknown datatypes go as text in a `FILTER`, and other literals do not go at all. No solution can be found twice, so the code that told copies apart is gone.

**Measured** with 200 random joins at each engine, on one to three variables with 34 kinds of term, through blank nodes, paths and lists. Each count was compared with a join of the whole answer. The script was a throwaway, and is not in the repository.

| wrong counts of 200 | 7c73128f | integers still as bindings | the rule |
| --- | --- | --- | --- |
| Jena 4.5, transactional graph | 41 too few | 0 | 0 |
| Jena 4.5, plain graph | 31 too many | 17 too many | 0 |
| Virtuoso 7.2.5 | 56 too few | 0 | 0 |
| the same, with `service_tags` | | 0 | 0 |

**What failed.**

- `STR(?v) IN (…)` for every text. With two or more items, Virtuoso finds none that is beyond ASCII. `MD5(STR(?v))` fails for those too. `=` works, but Virtuoso refuses a chain of 256 `||`, so they form a balanced tree, of which it took 3,000 leaves.
- Text for every literal. Virtuoso's `STR` gives `true`, `0.123456789` and `86400` where its answer has `1`, `0.123457` and `86400.0`. Dates and decimals agreed there, but spareval's `STR` respells a decimal too. So no value of XML Schema's types is sent, except an integer in its shortest form.
- Integers as bindings. They lose no row, but Jena's plain graph finds `05` for `5`, and gives `5` back.

**Not chosen.** Joining by value, so that our `true` meets Virtuoso's `"1"^^xsd:boolean`. At an endpoint that keeps terms, that would add rows which the standard forbids. A `FILTER` with `=` outside the `SERVICE` says it explicitly.

**Cost.** The endpoint reads the pattern for each request, where it could use an index. These are seconds for a join with 300,000 triples at Virtuoso, three runs each, on a busy machine, with a development build against a release build:

| our rows | 7c73128f | the rule | with `service_tags` |
| --- | --- | --- | --- |
| 10 labels | 0.02 to 0.19 | 0.19 to 0.20 | 0.01 to 0.02 |
| 1,000 labels | 0.6 to 2.5 | 6.0 to 7.5 | 0.4 to 1.0 |
| 1,000 integers | 9.8 to 11.3 | 4.8 to 5.8 | 4.3 to 5.6 |

That grows with the pattern, so a large public endpoint needs `http.service_tags`. It is off by default, since a wrong entry loses rows. A join on nothing but a date or a double fetches the whole pattern for every few hundred rows, and gets a 400 if the endpoint cuts it.
1,500 labels of blank nodes, which need one request, became faster at Virtuoso: 0.8 s for 11.3 s, in one run each.

## Strings at an endpoint that matches by value

A plain string stayed a binding. Jena 4's in-memory model finds `"x"^^xsd:token` for `"x"`, and gives `"x"` back, so that row joined.

**The rule.** A string is a binding only at an endpoint that has shown that it matches terms. Equality of values is transitive, so one that matches by value finds the same solutions for `"x"^^xsd:normalizedString`.
The first line of `VALUES` that has a string and a solution is sent again in that spelling. Unless the answer is empty, the first answer is dropped, and the strings go as text in a `FILTER`, for which the endpoint returns its own terms.
A string with a tab or a line break needs no test, since no other type has its value.

**Not chosen.** Always sending strings as text is the simplest rule, but makes every endpoint read the whole pattern for a join on an accession or a code. Repeating the pattern, once to seek and once to read the term, changes the counts wherever Jena joins other values too.
Putting the other spelling into the first request would save a request, but Virtuoso is known to misread blocks that mix types.

**Cost.** One more request for each query, node and endpoint that has joined on a string. An endpoint that refuses it, or really holds that other term, is treated as one that matches by value, which is slower but right.

**Measured** at Jena 4.5's in-memory model, with eleven joins on strings that it holds as `xsd:token`, `normalizedString`, `language`, `NCName` or `anyURI`. With 7c73128f nine had rows too many, and now none has.

**What remains.** Nodes of the previous build send their own rows in the old way until they are upgraded.

## Values through `FILTER`, `UNION` and paths

Only a pattern of plain triples was sent values, since many engines put `VALUES` into the pattern. So one `FILTER` made a join of two rows fetch everything.

**The rule** is now for each variable: every solution binds it, and nothing but the matching of triples depends on it. The planner gives the operator only those columns, so no message has changed.
A variable that an expression reads is not sent, even where every solution binds it. An endpoint that matches by value would show the expression our term, and could so pass the test above.

These are the bytes that Jena 4.5 sent for a join of three rows with 80,000 triples, with the answer to the test for cut answers. All rows were the same as before, at Oxigraph 0.5 too. Virtuoso was not tried.

| inside the `SERVICE` | 7c73128f | now |
| --- | --- | --- |
| `FILTER(LANG(?n) = "en")` | 5,989,730 | 1,805 |
| a path with `+` | 45,435,889 | 7,811 |
| a `UNION` | 5,476,840 | 1,754 |
| `OPTIONAL` and `BIND` | 7,294,622 | 1,946 |
| a path with `?`, which is sent no values | 23,615,291 | the same |

**Cost.** Such a pattern now takes a request for every few hundred rows, where it took one. With very many rows and a small answer, or a join on dates alone, that is slower. A subquery inside the `SERVICE` brings the single request back.

### Paths with `*`

No end of such a path was sent, since in no steps it leads from any value that is put in. That left out the commonest pattern of all, `?taxon rdfs:subClassOf* taxon:9606`. Two cases come to the same as a join:
the other end is an IRI, which the path gives in no steps anyway, or a triple pattern for the same graph has the variable as its subject or object, so that only the endpoint's own nodes can match.

At Oxigraph 0.5 with 270,000 triples, `?p :w ?n; :up* ?z` for two rows took 170 MB. With the values sent, that pattern takes 6 kB. 23 patterns, each joined with 2 or 3 rows and with 1,499, gave the rows that Oxigraph gives for the whole query; six of them have these paths. Jena and Virtuoso were not tried with them.

**Still sent no values:** a variable that an expression reads, and patterns with `MINUS`, `EXISTS`, `VALUES` or a subquery. The standard would often allow it. For the first, the operator would have to be told to send only IRIs.

**Since then,** real stores have answered some of these forms wrongly, and [they are no longer sent values](forms-sent-to-a-service.md).

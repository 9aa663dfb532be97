# Stored prefixes, and other ordinary input

Of 85 published WikiPathways queries, 5 ran unchanged. Their endpoint declares prefixes for them.

## Where the prefixes are applied

They are in the layout, as tokens are. A node's layout can be old, and a query that began after `hexad prefix set` must not be read with the former IRI: it would answer another question.

| way | cost |
| --- | --- |
| Confirm the layout before parsing | A round trip for every query without a token, and before its admission. |
| Parse with the known layout, and compare once the snapshot is confirmed | No round trip, but the engine must learn of prefixes, and the cache of plans must be emptied by them. |
| **Parse as sent. If a prefix is missing, confirm the layout, put the declarations before the text, and parse again.** | One round trip and a short second parse, only for requests that rely on them. With a token the layout has just been confirmed. |

The cache of plans needed no change, since the declarations are part of its key. They are one line, so an error's place is moved back by one line. None of this was timed.

`hexad update` parses its input to tell one that was cut off, and passed over any that it could not parse. That would have let `DROP GRAPH wp:g ;` through, so it declares stand-ins.

## The published queries

These are those of [wikipathways/SPARQLQueries](https://github.com/wikipathways/SPARQLQueries), sent unchanged to 780f4d12. The store had no WikiPathways data, so this counts the queries that get a 200, and checks no answer.
No `SERVICE` was allowed; one that no row reaches counts as a 200.

| collection | queries | with the built-in prefixes | with `wp`, `gpml`, `cur`, `dc`, `void`, `pav` and `fn` stored |
| --- | --- | --- | --- |
| at 3e314ce, the last commit with 85 | 85 | 6 | 58 |
| at 797a98d, where they declare their prefixes | 88 | 87 | 87 |

In each, one calls a `SERVICE`. The other 26 are not SPARQL 1.1, and their errors point at the place: 12 have an expression without its brackets in `SELECT`, 11 a variable that is neither grouped nor aggregated,
two an alias that is already in use, and one a comma that the grammar has no place for.

## The rest

- **Escapes.** SPARQL replaces `\u` before parsing. Done so, `"\\u0041"` would become invalid, and the W3C's tests read strings as Turtle does. So only escapes outside strings, IRIs and comments are replaced, and only after a parse has failed.
- **A pattern with a language** is taken only where it is written in the query, which was a 400. From a row it stays an error, as the standard says.
- **`DESCRIBE`** is a closure over steps that end at a blank node, so it needs no new operator. On 3 million triples one resource takes six small stages for one, all seeks. For 1,000 resources the added step took 6 ms.
- **A key such as `@edited`** is ignored in a context. Among the data it is still refused: `@Graph` would drop a whole document without a word.
- **A repeated `rdf:ID`** under `--lenient` loses its second reification, since one resource with two subjects would be a statement that nobody made.

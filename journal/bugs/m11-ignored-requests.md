# M11: parts of a request were silently ignored

Status: fixed

Found by: the review of bca937f that drew up the list of bugs.

**How it showed.** `commit=N` gave today's data, `format=csv` gave JSON, and `GRAPH <urn:x-arq:UnionGraph>` gave no rows, each with a 200.

**Formats are met.** SPARQLWrapper 2's source shows what must pass: `format`, `output` and `results` together; for TSV, JSON-LD and RDF/XML each a second time with a list of media types, or empty; and `xml` for a graph.
So a value is turned into media ranges and goes through the negotiation that `Accept` has, and all values must agree. A format that cannot hold the answer gets a 406.

**Parameters and headers are refused.** Refusing every unknown one would end the guessing, but the documents promise that they are ignored, and gateways add their own.
The list had exact names, and so missed `commit`. It now has families, each with its advice, and stems: any name with `commit`, `snapshot`, `infer` or `dataset` in it is refused.
`t`, `ts` and `v` are left alone, as they are usually cache busters. Headers match only by whole name, since proxies add such things as `X-Git-Commit`. An empty `at=` is refused, because it is a script's unset variable and no form's field.

**Special graphs are refused.**

| option | verdict |
| --- | --- |
| give each its meaning | They differ in detail between stores, and half of them ask for inference or history. |
| refuse one only if no quad is stored under it | It keeps such stored graphs nameable, but makes a syntax error depend on the data. |
| refuse in the parser | Chosen. The error has a line and column, and says what to write. |

That covers `FROM`, `USING`, `WITH`, `GRAPH`, the graph operations, a constant that `VALUES` or `AS` gives to a variable of `GRAPH`, the protocol's parameters, `/store` and `load --graph`. Inside `SERVICE` they pass.
A file of quads that names one still loads as it is written, since a dump must load back; the refusal shows the filter that reaches those quads.

**What remains.** The lists can never be complete. Most names are from memory; only GraphDB's main ones and those of the two Python clients were checked against a source. A name that is computed, as by `IRI(…)`, is not seen, nor is an option in a comment or in an unused prefix.

**Tests.** writes: `other_stores::*`, and more formats in `tests/clients/python_clients.py`.

**Attempts to break it.** One script ran against bca937f and against the fix: SPARQLWrapper with nine formats and three forms of query, rdflib with five kinds of graph and eight calls, pandas, and 20 sets of parameters. What newly failed:

| request | verdict |
| --- | --- |
| `format=srj`, `srx` or `sparql` | Needless: they name formats that we write. They are taken now. |
| A format that cannot hold the answer, as Turtle for a `SELECT`; `output=text`; `format=html` | Kept. These got another format than they asked for. |
| rdflib's `Dataset(store)`: `query`, `update` and `addN` | Kept. On bca937f `add` and `addN` wrote to two different graphs, and a query on a named graph gave 0 rows for 1. But rdflib hides the text of a 400, and `default_union=True` does not mend `addN`, so the changelog now gives the way on. |

A misspelling that lacks the stem, as `using-grpah-uri`, was still ignored, and [no longer is](emptied-by-accident.md).

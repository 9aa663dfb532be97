# J30 to J32 and J100: options and bad input that are taken in silence

Status: J30 is fixed, but for names that come from variables. J32 is reproduced and open. J31 was not run again. J100 is not reproduced.

Found by: reading the journal.

| | what was tried | outcome |
| --- | --- | --- |
| J30 | `GRAPH ?g` with `IRI("urn:x-arq:UnionGraph")`, `#pragma reasoning on`, and a prefix `franzOption_…` | Each gets a 200, with the meaning that the standard gives it and not the other store's. |
| J31 | Nothing new | A source that cuts its answer without a sign [cannot be told from a whole one](c4-cut-off-load.md). |
| J32 | A load that only adds, of WebDAV's `multistatus`; 4,096 zero bytes in a literal; with `--lenient`, lines after an unclosed literal | Each exits with 0. The first two are valid RDF, and the last gives its warning. |
| J100 | One search for the top rate with the varied mix, on three nodes with 100,000 triples, in a development build | It exited with 0, and the last report had 2,842 answers checked and none wrong. The lost run had fifty times the data, so this does not disprove it. |

## J30's fix

The parser looked only at IRIs. It now also reads comments, the names of prefixes, and the constants in `IRI`, `CONCAT`, `STR`, `IF` and `COALESCE`. Options that only tune speed still pass, since their answers are right.
The names are from memory, and were not tried against Stardog or AllegroGraph. The test is `other_stores::an_option_that_is_computed_or_in_a_comment_or_a_prefix_is_refused`. The cost is a 400 for such a comment, which the standard allows.

A name that comes from a variable remains. Refusing it while the query runs would also refuse a listing of graphs in a store that has quads under that name.

**Tried and undone.** In ec9b7b4b, the parser followed a whole name that `VALUES` or `BIND` had given to an earlier variable. Its independent test found sound queries refused, which filter the name out or map it away, as in `BIND(IF(?n = <urn:x-arq:UnionGraph>, :g, ?n) AS ?g)`.
Five other ways to `GRAPH ?g` were still missed, such as a subquery's projection. A parser cannot tell which values arrive, and the answer without the check is the standard's.

## J100 at its full size

Eight searches with the varied mix ran on six nodes with 5 million triples, with three seeds for the templates and steps of 6 s. Five had writes, and four went into overload, at a few hundred queries a second on busy cores.
All exited with 0, with every answer checked. The build was not 09234df6, so this still does not show what happened there.

A wrong answer makes the command exit with 1 only after it has printed and written its report. A search ends with 1 and no report if the store is not as expected at the start, or if all look-ups of the audit after a step fail.
That audit does not wait for an overload to pass, and 09234df6 then gave a lone client many 429s. The lost run had one client and left no rate, so that is the likeliest cause. It was not reproduced.

[J31](J31-source-that-cuts-its-answer.md) and [J32](J32-bad-input-is-stored.md) were taken up later.

The audit now repeats look-ups that get a 429, for up to a minute. Those were also left unchecked if any other was answered. The test is `an_audit_outlasts_an_overload` in crates/bench/tests/traffic.rs.

# M15: one invalid term cost a `SERVICE` all its rows

Status: fixed

**How it showed.** One row had `"a"@zh-classical`, as Wikidata's do: BCP 47 allows a subtag eight letters. The query got a 400, and under `SILENT` a 200 with no remote row.

**Cause.** Each term was checked as if it were about to be stored, and a failed check counted as a failure of the endpoint.

**Options.**

| | |
| --- | --- |
| Fail even under `SILENT` | Nothing is silent, but the good rows cannot be had. |
| Drop the row, or leave the variable unbound, with a warning header | No SPARQL client shows a header, and counts would be wrong. |
| Pass every term on | An IRI with `>` or a tag with a space would write syntax into Turtle, TSV and the `VALUES` sent to the next endpoint. The encoding of terms ends a tag or a datatype at a space, too. |
| Repair it: `a b` to `a%20b`, `en_US` to `en-us` | That is another term, which may exist, and nothing shows the change. |
| Pass on what Turtle's grammar can spell, and mark the rest (chosen) | Every row stays, with all its text, and a change can be seen in the term itself. |

The first plan marked a bad IRI as a literal. `CONSTRUCT` would then have dropped the triples that had it as their subject, silently, so an IRI stays an IRI.

**What had relied on the check.** An update stored whatever its pattern gave, so it now checks the inserted terms if the pattern calls a `SERVICE`: a dump must always load again.
And an invalid term is sent to another endpoint as `UNDEF` and compared here, or that endpoint would refuse the whole request.

**Relatives.** A triple term, a literal with both a language and a datatype, and a lone surrogate each failed the answer in the same way. The XML reader dropped `its:dir`, and a datatype beside a language,
without a word. A raw control character or a byte that is not UTF-8 makes the document itself ill-formed. Failing on those in spite of `SILENT` was considered, but a syntax error is also
how an endpoint's time-out looks, so both readers now take such characters. Answers in CSV and TSV are refused before they are read, as before.

**Test.** federation: `invalid_terms`, with 13 terms in both formats. Both tests fail on bca937f.

**Attempts to break it.** A mock endpoint sent, in JSON, a good row beside each of 13 odd ones: among them a relative IRI, a blank node's label with a space, an empty language, `rdf:langString` without one, a number as a value, and `null`. `SELECT` kept both rows each time, `CONSTRUCT` every bound one, and `INSERT` either succeeded with a valid term or got a 400. Nothing was found.

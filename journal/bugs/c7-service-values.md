# C7: the `VALUES` that were sent to a `SERVICE` changed what real endpoints answer

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** With rdflib, `SERVICE { ?kind :broader* ?x }` gained a row for a `?kind` that the endpoint does not hold.

**Cause.** Values were sent with every pattern. Engines put them into the pattern, which is a join only for plain triple patterns.

**Fix.** Only plain triple patterns are sent values. Any other is sent once to each endpoint, as it was written, and joined here. The refusals in `EXISTS` stay. The search
for keywords that leave an endpoint a choice is gone, since such patterns are never plain.

**Cost.** Larger answers for every other pattern, even one with just a `FILTER`. The test `silent_does_not_hide_that_a_request_was_too_large` forced a single large request
with `RAND()`, which now sends no values; it forces one with a blank node instead. For the same reason `a_long_text_in_every_row_for_a_service_is_counted` forces one with a silent failure.
Both expect the same refusals as before.

**Test.** federation: `values_are_sent_only_with_plain_triple_patterns`, which fails on 3cbfda1. The reproduction script showed the bug on 3cbfda1, and now holds.

**Attempts to break it.** By reading, values go with nothing but joins of triple patterns, and no other way to send them was found. 5,863 random patterns were sent to hexad itself, in joins, `OPTIONAL`, `MINUS` and
`EXISTS`, with and without `SILENT`. 323 got a 400, and all the others the same rows as without `SERVICE`.

**Independent check of the changed tests.** Both are as strict. The first still demands the 400 for 3,000 rows at once, and its last query would get that 400 if an unread
blank node forced one request. The second's 422 can come only from the single request, since the test beside it sends the same rows in several and gets a 200.

Seventy joins of plain patterns with odd values, `UNDEF` and blank nodes then ran against real rdflib and Oxigraph, with and without `SILENT`, and were compared with the same pattern sent without values. With rdflib two kinds of `VALUES` made the request fail,
which `SILENT` turned into rows that should not be there. One was a block without rows, sent when every local value was a blank node; it now has a row that joins with nothing. The other was a literal with a backslash before `u` and four digits, which rdflib takes for an
escape, as the standard says. Such a value is now sent as `UNDEF` and compared here, which costs a larger answer (`values_that_endpoints_misread_are_not_sent`, which fails without that).

144 more queries, with control characters, backslashes, quotes, blank nodes and the stand-in's own IRI as values, ran against Oxigraph and hexad itself, under `SILENT`, `OPTIONAL` and `NOT EXISTS`. Each gave what it gives when no values are sent.

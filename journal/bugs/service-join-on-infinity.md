# A join with Virtuoso on `INF` lost rows

- **Found by** a tester of federation.
- **How it showed.** A `SERVICE` that held `"INF"^^xsd:double` 58 times gave no row for it, with a 200.
- **Cause.** Virtuoso 7.2.5 keeps an infinity from a file as text, and reads one in a query as a number.
- **Fix.** It is sent as `UNDEF`, with a filter on the value's text, and compared here.
- **What failed.** None of `+INF`, `inf`, `Infinity` and `1e999` matches the loaded one. `UNDEF` alone would fetch the whole pattern, which an endpoint may cut.
- **Test.** `federation::respelled_terms::an_infinity_joins_although_the_endpoint_does_not_match_it`.
- **Cost.** The endpoint cannot look that value up in an index.

# A `SERVICE` join on `@en-GB` lost rows if the answer had blank nodes

- **Found by** the independent test of [the fix that gave each spelling its own request](two-spellings-in-one-request.md).
- **How it showed.** An endpoint that cuts answers at 10,000 rows left 102 of 151 rows, with a 200.
- **Cause.** Blank nodes demand a single answer. Such literals were then not sent, so the whole pattern was fetched.
- **Fix.** They are sent: each spelling alone, and then all in one request. That last answer counts if it has more solutions than the first, and no fewer than the separate ones together. So Virtuoso, which loses solutions there, keeps the separate answers.
- **Test.** `federation::respelled_terms::blank_nodes_keep_their_identity_across_the_spellings_of_a_tag`, and `tests/known_bugs/fixed/X2-service-with-blank-nodes.py`.
- **Cost, and what remains.** Three to five requests for one. It was tried only against mocks and hexad. If an endpoint both tells spellings apart and loses solutions when it gets them together, a blank node that two spellings find counts as two. A join of a single row is not asked again, so it still loses a solution of the second spelling that differs only in blank nodes.

**That fix (cac8bf78) is undone.** Its tester found that it doubled every row against a real Jena, and got a 400 with 1,500 labels. The script is now an expected failure in `tests/known_bugs`, and so is the case of a single row.

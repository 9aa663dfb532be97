# A join of two `SERVICE`s lost the rows with an invalid term

- **Found by** the independent test of clients and connectors.
- **How it showed.** With IRIs that hold a space, the join gave 1 of 3 rows, with a 200.
- **Cause.** The stand-in for an invalid term is itself valid, so it was sent in `VALUES` and matched nothing.
- **Fix.** Stand-ins, and texts with U+FFFD, are compared here and not sent.
- **Test.** `federation::respelled_terms`.
- **Cost, and what remains.** For such a row the endpoint returns its whole pattern.

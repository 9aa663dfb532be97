# A `SERVICE` join on `@en-GB` lost rows if the answer had blank nodes

- **Found by** the independent test of [the fix that gave each spelling its own request](two-spellings-in-one-request.md).
- **How it showed.** An endpoint that cuts answers at 10,000 rows left 102 of 151 rows, with a 200.
- **Cause.** Blank nodes demand a single answer. Such literals were then not sent, so the whole pattern was fetched.
- **Fix.** All spellings of a row go in one request, each under its own number. Labels hold within that answer, so copies are known exactly. Virtuoso had garbled only spellings that shared a number, so the separate requests are gone.
  A filter keeps an endpoint that lowers tags from sending copies at all. Where a single request would be large, small ones first show which spellings find anything, and how many solutions there are. Only those are sent.
  If that is refused, the pattern is fetched without these literals. An answer that falls short of the count is an error.
- **Failed attempt.** cac8bf78 chose between separate and joint answers by their length. Jena matches both spellings but keeps them apart in a `DISTINCT`, so every row came twice. And 1,500 labels passed hexad's limit on clauses. It had met only mocks.
- **Test.** `federation::respelled_terms`, and `tests/known_bugs/fixed/X2-service-with-blank-nodes.py`. The mock at first ignored filters, as an independent test found. It now evaluates them, and can lower tags as Virtuoso does.
- **Against real engines.** 150 random joins, on one to three variables, were right at each of Virtuoso 7.2.5, hexad, and Jena 4.5 with its plain and its transactional graph. Before, 20 of 60 were wrong at the last.
  Two filters on `LANG` of a constant or a variable did nothing at Virtuoso, so 6,000 solutions doubled and passed its limit of 10,000. That on `STRLANG` works.
- **Cost, and what remains.** Over 64 such rows with blank nodes are asked for three times: 600 labels at Virtuoso took 3.7 s for 1.0 s, in one run each on a busy machine. A deletion at the endpoint between those requests gives a needless 400.

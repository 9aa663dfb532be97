# A join with Virtuoso lost every row whose tag has a region

- **Found by** the independent test of X2's fix, with Virtuoso 7.2.5 and Jena 4.5.
- **How it showed.** A `SERVICE` join on `"tumour"@en-gb` gave no row, and a clean-up by `NOT EXISTS` deleted the label. With Jena, a join on two such literals failed if only one had its conventional case.
- **Cause.** Both spellings went in one request, under a `DISTINCT` for which Virtuoso finds nothing. Mixtures were not sent. That fix had been tried only against a mock.
- **Fix.** Each mixture of spellings has its own request, and solutions that an earlier one gave are left out (`operator/tag_spellings.rs`).
- **Test.** `federation::respelled_terms::each_mixture_of_spellings_is_sent_and_a_solution_counts_once`.
- **Cost, and what remains.** Up to four requests for such rows. Where blank nodes demand a single request, such literals are not sent, and are compared here. If an endpoint holds both spellings as two terms, in solutions that are otherwise equal or differ only in blank nodes, those of the second are left out.

The spellings have since gone [back into one request, under two numbers](blank-nodes-and-two-spellings.md).

# A `LIMIT` made a `CONSTRUCT` time out

Status: fixed, from format 16 on

- **Found by** the tester of queries, with a fuzzer.
- **How it showed.** A `CONSTRUCT` with an `OPTIONAL` path was answered in 12 s on a busy machine. With `LIMIT 1` it got a 504 after 50 s.
- **Cause.** Pages are ordered by all their columns, and those of a `CONSTRUCT` were all variables of its pattern. So the path's far end, which nothing read, was carried through a product: 386,769 rows for 1,314.
- **Fix.** Variables that the template does not read [no longer order its pages](../../crates/plan/src/paging.rs). That changes the order, so it waits for format 16, or pages from an old and a new node would not fit.
- **Tests.** paging: `a_page_of_a_construct_costs_nothing_for_variables_that_its_template_does_not_read`, and `pages_of_a_construct_make_the_answer_if_its_template_reads_only_some_variables`.
- **Cost.** None. Nothing changes for a token that is limited to graphs, for computed variables, or for a template without variables.

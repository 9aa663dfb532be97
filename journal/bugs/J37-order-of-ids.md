# J37: the order of ids told a limited token that a term is stored

**Found by** reading. [S19](S19-order-of-joins.md) had closed it for the rows of answers.

**How it showed.** A token wrote 40,000 fillers, and then its guesses, to its own graph. Those that a hidden graph had came first in `/changes`, and in the values that a `SERVICE` was sent.

**Cause.** Ids are given out in order, and are shared by all graphs.

**Fix.** Such a token's patches are shuffled, which unlike sorting needs no text. The values for a `SERVICE` are gathered, and sorted by a hash of their terms.

**Tests.** history: `the_order_of_a_patch_does_not_tell_which_terms_a_hidden_graph_had_first`, and `tests/known_bugs/fixed/J37-order-of-a-services-values.py`.

**Cost.** Its streamed patches begin late, and beyond 32,768 changes use [what room the spools have](streamed-patch-needs-spools.md). Its requests to a `SERVICE` come from one shard, one at a time. Time, memory and commit numbers still depend on hidden graphs.

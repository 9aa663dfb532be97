# EN1, EN4: aggregates depended on the order of arrival, so pages lost groups

**Found by** the independent test of the engine.

**How they showed.** Ten pages at one snapshot missed a sixth of the groups and repeated as many, with `MAX(ROUND(?x))` (EN1), and with `GROUP_CONCAT` over an ordered subquery (EN4). A page's order hashes the whole row, so a group moved when its aggregate changed.

**Causes.** `MIN`, `MAX` and `SAMPLE` broke a tie between `0` and `-0` by id, and computed values have none, or get one as they arrive. An ordered subquery numbered its rows, and equal rows reach the sort merged into weights in ways that differ from run to run.

**Fix.** Ties go by a hash of the term, for stored terms too: whether a computed term has a stored id differs between replicas, and ids would tell a limited token of hidden writes. A subquery's rank is that of its sort key, so equal rows share one.
Both need format 18, since pages from old and new nodes must fit together until then.

**Cost.** A hash for each typed literal that is not inline and reaches a `MIN` or `MAX`.

**Test.** `no_aggregate_depends_on_the_order_of_arrival`, under scrambled plans.

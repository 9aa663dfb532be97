# CO1: after a pause of its entry node, a query gave one term two ids

**Found by** the independent test of the core, on 14e1b461.

**How it showed.** A join lost rows with a 200, and an update stored that. It took a pause of the entry node of over 4 s, a write of a term that the query had computed, and 256 other failed queries at the term's node.

**Cause.** That node dropped the attempt's state, and remembered only the last 256 that it had dropped. The next call made an empty state. All its terms were stored by then, so it answered with the stored ids and with its process's epoch alone, which agrees with the epoch of any state.

**Fix.** A reply rests on no state only if the snapshot itself has all of its terms. Otherwise it carries its state's epoch, so the entry node sees the change and starts another attempt. The list of dropped attempts now only saves work.

**Cost.** Beside writes, a query that names a term which is still in a memtable leaves a state on that node, and so costs a share of one more batched message.

**Test.** `a_node_that_has_forgotten_an_attempt_gives_no_second_id_unnoticed`.

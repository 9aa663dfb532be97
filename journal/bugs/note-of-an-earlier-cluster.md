# The workbench judged a repeat by an earlier cluster's commit

- **Found by** the independent test of [the fix for an undone update](repeat-after-its-undoing.md).
- **How it showed.** After a cluster was founded anew, a repeated update was said to have changed nothing, and to have been followed by others.
- **Cause.** The browser's note of its last commit had a higher number than the new cluster.
- **Fix.** The note has its time, and counts only if it is later than the update's first run. A run whose answer has counts has itself committed.
- **Test.** `anEarlierClustersCommitOvertakesNothing` in tests/clients/workbench_answers.cjs.
- **Cost.** None.

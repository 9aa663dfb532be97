# One click in the workbench applied an update twice

Status: fixed

Found by: a tester of the clients, with Chromium and real processes.

**How it showed.** Behind a TCP load balancer, the node that had taken `INSERT DATA { :sample :aliquot [] }` was killed before it answered. The page said "Committed." once, and the store had two aliquots, in three runs of three.

**Cause.** Chromium sends a POST again, unseen by the page, if a kept connection closes before the first byte of the answer. The workbench's updates had no `Idempotency-Key`. The page also took any 2xx for a commit, even a proxy's login page.

**Fix.** Each run of an update has a random key. The page follows no redirect, and says "Committed." only if the answer has `Hexad-Commit`. After any failure but a refusal of the update itself, it says that the update may have been committed.

**Cost.** The voters remember one key for each update from the workbench, for ten minutes.

**Test.** `tests/clients/workbench.cjs` sends an update twice, answers one with a proxy's page, and loses the answer to another. It fails without the fix.

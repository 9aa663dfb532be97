# T8: another cluster's folder in format 12 was rewritten before it was refused

- **Found by** the tester of backups and upgrades.
- **Showed** as a folder that its own cluster, still on 0.1.0, could no longer open, after a node of a namesake had been started on it.
- **Cause.** The identity was moved on to the next format first of all.
- **Fix.** That follows the checks against the peers, and still comes before any other file is written.
- **Failed attempt.** Moving only that step: the repair of the identity's copy then rewrote both files in its place.
- **Test.** `T8-old-folder-of-another-cluster.py`.
- **Cost.** None. If most peers are down, nothing tells the folder from the cluster's own, and it is upgraded.

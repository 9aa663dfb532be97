# A keyed `POST /store` waited behind requests for `/changes`

- **Found by** the independent tests of [the earlier fix](expired-key-merges-into-a-graph.md).
- **Showed** as a 504 without a `Location`, although the graph was made.
- **Cause.** Its name was read from the list of commits, which takes turns with all readers of history.
- **Fix.** The sending that made the commit knows the name. Only a repeat reads the list, and takes the turn that is kept for writes.
- **Test.** `keyed-post-beside-mirrors.py`, `repeated-post-beside-mirrors.py`.
- **Cost.** None.

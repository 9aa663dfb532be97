# J80: a release at the limit is held up by a writer (open)

- **Found by** reading [the guard's entry](m5-stump-replaces-a-graph.md), and now reproduced.
- **Shows** as a load of 90 triples for 100 that counts again and again, while a triple is inserted and deleted after each count. One of 95 commits.
- **Cause.** The leader adds the inserts since the count, and cannot subtract deletes, since it does not know whether they found a triple.
- **Ruled out, without a trial.** Subtracting all the same lets a stump through after deletes of absent triples. Cancelling a delete against an insert since the count is sound, but misses a writer that replaces older values.
- **Lead.** Give the load a turn, as a large update has, from its count to its commit.
- **Test.** `J80-release-at-the-limit.py`, which is expected to fail.

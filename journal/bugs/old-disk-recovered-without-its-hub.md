# A recovered old disk missed the triples of an erased hub

**Found by** the tester of the fix for [R7](R7-number-that-was-a-hub.md), which caused it.

**How it showed.** A number was a hub, and was deleted and purged. A node came back with a disk from before that, and saved the new layout. The other zones were lost while it copied. After `recover --roll-back`, `?s ?p NUMBER` found 357 triples, and a scan 3,000.

**Cause.** The recovery took the hubs from a layout that no longer had this one, although its entries were with their subjects.

**Fix.** Each store's report lists the inline objects on its object side that belong to other shards. Only a hub has such entries. If the commit to go on from is before `Hubs::known_from`, those become hubs again, and all hubs are spread. To refuse the commit was simpler, but would give up the only copy that is left.

**A regression,** found by the independent test of this fix. A damaged store gave no such list, so one bad file kept the old disk from being recovered. The list is now read from any sound ordering of the object side.
The test damages `Spo`, and then `Ops` and `Osp`.

**What is left.** A store that has lost all three object orderings cannot be recovered at such a commit, and by reading, nor can one that has to replay the log. It would take building every shard's object side anew, which was not tried. `R7-old-disk-without-an-object-side.py` is expected to fail.

**Test.** `tests/known_bugs/fixed/R7-old-disk-recovered-without-its-hub.py`.

**Cost.** Every recovery reads one ordering of each store once more. That was not measured.

# J16: another cluster's backup became the latest

- **Found by** reading the journal, and reproduced by the test of known faults.
- **Showed** as a plain restore that gave a second cluster's 10 triples in place of 5,000, with exit 0.
- **Cause.** The guard compared commit numbers and sizes. A restored or recovered cluster has high numbers, and a larger stranger always passed.
- **Fix.** A manifest's name has its cluster's id. Only that cluster may add the next one, or one that was restored from the place since, as a note there says. Of two clusters that finish at once, at least one withdraws. A manifest of 0.2.0 counts as the cluster's own if its commit is.
- **Not chosen.** Ancestry in the layout needs a new format, and lets last month's trial restore pass for the original for ever. A field in the manifest would be refused by 0.2.0, and lost if the manifest is damaged.
- **Test.** `only_the_cluster_of_the_latest_or_one_restored_since_backs_up_to_a_place`.
- **Cost.** A cluster that was restored without permission to write needs a new place. A trial restore that backs up there before the original does takes the place over, since nothing tells it from a real one; the original's backups then fail with exit 1.

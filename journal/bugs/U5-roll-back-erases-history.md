# A recovery that rolled a store back erased its history

Status: fixed

Found by: a tester of recovery.

**How it showed.** A zone's voters died, its third node synced one more write, and the zone was recovered with `--roll-back`. A tag from long before was still listed, and gave a 503 for ever.

**Cause.** A disk writes in format 13 until it is told otherwise, and only a running node told it. A manifest of that format has no place for retained snapshots. The plan had judged the tags by the store as it was.

**Fix.** A recovery writes in the format of its new layout, and puts that in the identity. It opens each store that it has built, and changes nothing if that lacks a tag or the floor.
If mending costs untagged snapshots, it says so.

**The same mistake elsewhere.** A log that begins again took four fields of each entry and passed over the rest with `..`. So it forgot which commits were reverts, and the list of a commit's graphs. It now keeps those, and
`Effect` and `Layout` are taken apart in full wherever a recovery carries them over.

**Cost.** Each store is opened once more.

**Test.** recover: `a_store_that_is_rolled_back_keeps_its_tags_and_its_history`. The reverts in a salvaged log have none.

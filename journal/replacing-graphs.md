# Replacing a graph with a write token

## The problem

A dataset comes in releases. `PUT` stopped at 28 MB and `MOVE` at 800,000 triples. `DROP` and then a load showed readers an empty graph, and loading over the old release doubled its blank nodes.
A load also needed the admin role, which no pipeline should hold.

## One commit

A clear is already a range tombstone that hides what is older than its commit, and an adopted run's entries all carry the commit of their adoption. So a clear in that same commit hides the old release and not the new one.
The log sends it to every shard, including those that get no files. A replica writes it in the same manifest as the runs, so a crash leaves both or neither. Nothing else had to change: moves, splits and recovery already carry clears and adoptions.

Loading into a hidden graph and renaming it would have needed a level of indirection in every scan. A difference against the old release would write less, but must read all of it, and cannot match blank nodes.

## What a client could do with a store file

Checking the graph column is the smallest part. A client that sends finished files and takes the log's steps could also:

- give an id that a writer will get later to a term of its own choosing, and so change what another graph says;
- use an id that has no term, or a term that N-Quads cannot spell, so that queries over all graphs, backups or restores fail;
- forge a run's summary, or send blocks that make a merge fail for ever;
- send replicas different files under one name, or swap a file after it was checked;
- claim that replicas hold files which they lack, which stops the shard on all of them;
- abort another load, upload into it, or declare hubs, which are for ever.

| | for | against |
| --- | --- | --- |
| Nodes decode each file and check it | One kind of client. | Every present and future field of the format must be checked, by decoders that were written for trusted bytes. |
| Nodes decode, encode again, and compare | Checks every field. | Decodes hostile bytes all the same, and needs an encoder that is deterministic for ever. |
| The client sends text, and a node is the loader | The client is trusted with nothing. | Parsing and sorting on a node, within its budget, beside queries. |
| **The client sends sorted lists, and each replica encodes them** | The lists have no graph column and no ids for terms, so most of the harm cannot be expressed. Sorting stays with the client. | Each replica encodes, and the lists are larger than the files. |

Only the last was built. Administrators' loads still send files, which is cheaper for the nodes. A list's name holds its SHA-256, which settles the swapping, and the node that takes a commit asks the replicas what they hold.

That an id has a term cannot be read from the log's counters, since a load that reserves ids and dies leaves a gap, and a client can do that on purpose. So each replica asks every shard for its ranges of ids, once for a load.
Counters are dense, so these are a few hundred kilobytes for a store of any size, and come from the dictionaries' index pages.

## What is left

A dishonest client can make the six orderings of its own graph disagree. A keyed checksum over each ordering, summed over the shards at the commit, would catch that, but it harms no other graph, and the next replacement mends it.
It can also waste ids, a million in each bucket at a time, and keep a load open, which delays splits and the removal of old versions. It can learn whether a term is in the dictionary. Tokens that are limited to graphs should close that.

## Tests

The simulation runs three pipelines that replace two graphs, among the usual faults and writers to the same graphs. Its loader always claims that every replica has its files. In 150 seeds, 3,682 replacements committed
and 2,028 races for a term were lost, and every answer matched the reference. In 150 more seeds every machine lost power in the middle of loads, and one zone was recovered; only 4 of those had to roll back, so that path is thinly covered.

# Placement, health and hubs

Figures are from a machine of 32 cores that was shared, at a load of over 100, so only CPU times and sizes are
quoted. Those from 300 nodes are in [runs/stress.md](runs/stress.md).

## Where shards start

One replica of each shard in each zone, and as many shards as the largest zone has nodes. More, smaller shards
would spread a dead node's load better, but a query pays for each shard that it touches with messages, and
messages are what is scarce. So shards stay as wide as they can, and split only when one is too large or a new
node has nothing to hold. The price: while a node is dead, one neighbour holds twice its share.

Every founder computes the first placement alone, from the same list. The identity file records the number of
founding shards, because a changed `--shards` would otherwise give two nodes different ideas of commit 1.

**Two zones** are awkward. Any odd number of voters gives one zone a majority, and that zone could acknowledge a
write alone. So two zones get two voters: durable in both, and unavailable if either fails. For the same reason
neither can be replaced, since every step in between has a majority in one zone. I expected that to work and wrote
a test that drained one; the log rightly refused. That showed a real bug: the refused change of voters shared
its record with the moves of replicas, and held them up for ever. Votes now change in records of their own, and
the order is refused at once, with the advice to add a third zone.

## Health without heartbeats

1,000 nodes that each ping all others once a second send a million messages. What was built:

- The leader asks each member for its status every two seconds. Only that decides who is dead.
- Any node that meets a failure suspects the peer, and probes it **only while something asks about it**. Probing
  every suspect in the background would, with a zone cut off, have 667 nodes dial 333 for as long as it lasted.

`hexad cluster up --nodes 1000 --memory 256MiB` at b24ce20 was ready in 14 s. Idle for 40 s, the whole cluster took
1.22 cores, of which the leader took 0.04. The median node held 9.8 MB (`RssAnon`) and 3 threads; the 99th
percentile 9.9 MB, and the largest 27 MB.

## Hubs

An object becomes a hub at the largest of 2,048 entries, 64 for each shard, and 1/4,096 of all quads. The first
two say that reading it must be worth a message to every shard; the last bounds the number of hubs, which every
node keeps. The counts come from summaries in the runs, so looking costs no scan. The constants were reasoned
and not tuned.

Spreading could stop the writers to that object, copy, and switch. Instead it is made of ordinary commits: from
the first, new entries go to their subjects, and old ones follow 4,096 at a time, each batch deleted here and
inserted there in one commit. Nothing pauses, any replica can take over, and at every snapshot each entry is in
exactly one place.

The trap is that a move is an insert. If a writer deletes a quad after the mover has read it, the move brings
its object-side entry back. So each batch is checked against a fresh snapshot, and the log refuses it if one of
its quads may have been deleted since. With the first check taken out, 11 of the 23 tests that then existed failed.

My first version skipped entries whose subject is on the same shard, as they have nowhere to go. Reading the
log's code for splits showed that to be wrong: the halves of a split that was called off stay on disk for a
while, may be taken up again, and then replay the spreading. For them, those entries do move.
`a_split_that_was_called_off_can_be_taken_up_again` fails with the shortcut put back.

## Slowing writers

A writer meets the shards only when it looks terms up, so that is where the brake is. The first one was a fixed
pause of 100 ms while compaction was behind. On paper that fails twice: it limits each writer and not their sum,
and it ignored a replica that cannot *apply* fast enough. Now the pause is a tenth of the time that the replica
has been behind in either way, so it grows until the replica keeps up. It is taken once for each write, because
a pause after the look-up can be the very thing that makes the look-up stale.

A write whose terms are all cached would never meet the brake, or a full disk. So a node also asks each shard
that it writes to, at most twice a second.

`hexad bench --triples 5M --mode peak-writes` on 6 nodes at b24ce20 took 24 µs of CPU for each triple, all three
copies and their compaction included. That is 12 cores for 500,000 triples/s. The profile was flat: the top three
were the store's column encoder (5.4%), its merge of runs (4.8%) and of deltas (4.3%); the term cache was 2%. On a quiet VM and a later build it took 15 µs, and 8 cores wrote 482,000 triples/s.

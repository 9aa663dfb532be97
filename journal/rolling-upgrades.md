# Rolling upgrades

## The problem

Nodes of two versions could not greet each other, so every change of format stopped all machines at once, with no way back.

## The design

- **One number** covers files, entries, messages, runs and the loader's calls. With a number each, every combination would need a rule and a test.
- **The layout names the active format,** so it rises in one commit, and reaches every node as tokens and hubs do. A node may hear of it late. That is safe, since all can read both formats by then.
- **The handshake's range is in its frame's header,** in two fields that a greeting does not otherwise need. The payload is that of format 12, so answering a forgotten node of that format took only a translation of two messages.
- **`cluster upgrade` asks every member.** The other way is for each to register its newest format in the layout. That costs a commit at each restart of a rolling upgrade, and has the same race,
  since a node can go back and not yet have registered. In that race the old node stops and says why, and loses nothing.
- **Each gate fails on the safe side.** `Record::since` has no wildcard, so a new record, load step or field of a token does not compile without a format. A writer of runs that is told no format writes the oldest.

## The test

A Cargo feature would have put a made-up format into the product. So format 14 is a patch, which also shows the recipe: a field in the layout, one in every entry, a new message for every append, and a new version of runs.
The checker restarts six nodes onto it, back, and forward again. It drains some and kills others, some with their whole zone. It then kills the leader while the upgrade is being turned on.
The old build must be refused as a loader, and as a node on its own folder, an empty one and an old one. Last, all nodes restart once more.

All runs had four cores of a machine that was busy with other work.

| run | outcome |
| --- | --- |
| 100,000 triples, 20 queries/s, 1,000 written triples/s | 55 s for all of it. No violation, and no error for the main job from a running node. Losing the leader stopped reads for 0.7 to 0.9 s. |
| a million triples, 200 queries/s, 50,000 written triples/s, with releases and named graphs | No violation, and no 503 or 504 for the main job. But the cores were overloaded, and 8,965 reads got a 429. The main job also ended before the format was turned on. |
| as the first, but the patch writes its field into entries before the upgrade | Fails, as it must: old nodes stop at the first such entry, and the main job gets 503s. |

The second run showed that the check could pass without any request to judge. It now fails if the main job ends first. The full rate has yet to be run on enough cores.

The CPU of a commit of ten triples, over six nodes, five times each in turn: 13.3 to 15.9 ms for bca937f, and 13.1 to 16.0 ms in format 13, with medians of 15.5 and 15.0.
An idle machine takes about 3.3 ms, and other changes lie between the two builds, so this shows only that no large cost was added. [The micro-benchmark](versioned-formats.md) has the change's own.

## What went wrong

- At first a loader without the header `Hexad-Formats` was refused the layout. A test's proxy drops the headers that it does not know, as a real one may, and a current loader was then told that it was too old.
  The header is optional now. The layout has a new path, and the former one answers with the refusal.

## Left open

- This version answers nodes of format 12, and does not call them. A forgotten one that cannot reach any recovered node at an address that it knows is not told of the recovery.
- Messages without names, which include all those of queries, cannot change. Their successors need new names, and the old ones must be answered for as long as a build works in the older format.

## At the main job's full rate

On 6b40646, seed 7301, with 200 queries/s and 50,000 written triples/s, once: no violation, 34,357 answers checked, and no error status for the main job. 1,828 of its requests got no reply, in a run that stops and kills nodes.
The checker's own clients got 37 504s and one 503. Its rules allow those, and we did not trace them.

# Files that cannot be read

**Problem.** hexad had one answer to any file that it could not read: treat the disk as old, drop the file, and catch up from a peer. That is
safe for one node with real damage, and the simulated disk had no other fault. On real processes, it lost acknowledged writes in several ways:

- One failed `pread` of a log segment at the start, on every voter or on the only one, unlinked the segment. The cluster came up without those writes.
- Entries with a valid checksum that did not decode, as from a newer version, were cut from every voter.
- `hexad recover --report` opened the log as a starting voter does. With one bit flipped in the last voter's Raft snapshot, it deleted the whole log.
- `hexad recover` with an old report rolled a shard back, and only then found that the log had changed.
- With one bit flipped in a neighbour's note of Raft terms, a recovery replayed a deposed leader's entries, and left parts of different writes.

The cause was that `Disk` turned every failed read into `Corrupt`, that decoding did too, and that reading and repairing were one function.

## Three errors

| error | what it says about the file | what a node does |
| --- | --- | --- |
| `Disk`: an I/O error | Nothing. | It tries again. |
| `Corrupt`: a bad checksum, or a missing or short file | Some of it is lost. | It sets the file aside until a good copy is safe. |
| `UnknownFormat`: the checksum holds, but the bytes do not decode or some are left over | Another version wrote it. | It stops, and changes nothing. |

`Disk::exists` returns a `Result` too, since "absent" decides as much as "damaged" does. Code that must only look gets a read-only `Disk`.

**An I/O error that lasts.** Trying for ever is the simplest rule, but a bad sector would then keep a node out of service until an operator came. So
a replica is rebuilt from a peer after two seconds of failures, and its folder is still tried for as long as no peer can help. A voter tries for half a
minute, and then sets the file aside only if the other voters have a leader without it. If no voter can read the log, all of them wait.

**When is a good copy safe?** A replica used to be replaced as soon as a peer's checkpoint had been copied. But the peer may be so far behind that the
log no longer goes on from there, and then the unreadable folder was one of only two copies. We thought of asking the lender for a recent commit, but that
needs a working log, and rules out a node that has lately given the shard up. Now the old folder stays until the new one has synced a commit that a
quorum confirmed afterwards. A voter keeps hard links to the files that it cuts until it votes again.

**The last frame.** A frame records the commits before it, so damage to the last one looked exactly like a write that a crash cut short, and a lone
voter dropped an acknowledged write. A second sync for every commit would settle it, at twice the cost. A marker appended to the segment would have
to be synced before the next segment began. So the commit index goes into a small file of its own, never synced, whenever the log has been idle for
20 ms. A busy log writes nothing more. Damage to the last frame within those 20 ms, or after a power cut that lost the file, still passes for a torn write,
unless a replica or another voter has the commit. We did not measure these options. A [second note](lagging-zones.md#the-last-entry-of-a-log) has since closed those 20 ms.

## Recovery

**Which entries were committed?** Each node used to note the start of each term in a file of its own. A note could be damaged, be unsaved while a store
synced, or be forgotten after 64 terms, and it could not show that commits of an *earlier* term had taken an entry's number. Now the Raft terms are in each store's
manifest, written with the commits that they describe. By the Log Matching Property, a log and a store that have the same term at one commit agree on all before it.

| option | why not, or why |
| --- | --- |
| Drop every entry that is not known to be committed. | It loses acknowledged writes, since a voter learns of a commit later than its client does. |
| Record only the term of the store's last commit. | That shows *that* a log has diverged, but not where, so acknowledged writes before that point would go too. |
| Record the first commit of each of the last 1,024 terms. | Chosen. It takes a few bytes for each election. A store that has forgotten a term counts as disagreeing. |

That removed a file, a task, and a wait in every feed. The manifest also says which layout its commits need, so that a recovery without a log refuses rather than guess the hubs.

**Changing a folder.** The new log and stores are built beside the old ones, from hard links, and then moved into place. All that the folder held stays in
`before-recovery/`. Until the node next starts, any recovery begins again from those files, so one that was cut short needs no logic of its own. A report is
stale unless the folder, inspected again under its lock, gives the same one. Any damage, and any commit that some survivor knows of and the plan drops, needs `--roll-back`.

## What the simulation then found

It had never run a recovery. Of the first 500 seeds that end with one, 21 failed:

| bug | why it was there |
| --- | --- |
| Rows were missing when a query started from their objects. | A store that is rolled back keeps its later terms. Emptied nodes replayed the log from its start instead of copying that store, and so lacked terms whose ids writers found on the survivor. The recovery's entry now makes them copy it. |
| A shard stayed out of service. | The lost zones had allowed the log to be trimmed, and the new voter trimmed it before a lagging survivor had replayed it. The recovery's entry now withdraws that. |
| The other zones never got a vote. | The surviving zone kept two voters, and beside two in one zone no third may be added. It now keeps one until another zone votes. |

We were wrong about the test twice. It gave two zones 90 s to copy everything at 2 KiB a second, and now adds the time that the copying takes. And it expected every synced
write back even if the only current store of a shard was damaged, where all that is left is an older store, and the plan says so.

`tests/tests/simulation/plant-bugs.sh` can put the old bugs back. Of 200 seeds, 28 catch a failed read that cuts the log, 22 an unknown format that does, and 4 a
recovery that replays a deposed leader's entries. The last is rare because the leader must be cut off with entries in flight, beside a neighbour that then syncs others.

## Not covered

- A machine cannot tell that *another* machine's report is stale. That machine refuses; the first has kept its files, and is recovered again from new reports.
- A voter never merges the files that it set aside with another's. If every voter's log is damaged, it takes `hexad recover`.
- A frame whose magic number has changed counts as damage, not as another format, because the checksum does not cover it.

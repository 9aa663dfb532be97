# V1, O13, O14: a late copy of a record was applied after its answer

**Found by** the testers of the write paths and of late copies, on real processes.

**How it showed.** The link from a node to the log's leader was cut for 2 s. A client had PUT versions 1 to 19 of a graph; when the link healed, the graph held version 7 (V1).
A `load --replace` that had been refused replaced the next release (O13). A `token revoke` that had got a 400 revoked a later token (O14).

**Cause.** The first copy of a record waited behind the cut, and a second went through another voter and was refused. The log remembered only the names of records that it *took*,
and many refusals do not last: a graph is empty again, a name is free again. So the first copy was taken when it arrived. A load's steps have no remembered names at all, so a late `Open` opened a load that had ended.

**Fix.** One rule in [`client/append.rs`](../../crates/log/src/client/append.rs), for every record that changes anything: *while a copy is astray, the record is not sent again to a leader that could still take that copy.*
The sender first commits a `Withdraw` under the same name, and then goes on under a new one.

| option | why not, or why |
| --- | --- |
| Keys for keyless writes | O13's write has one. |
| Reset dead connections | A copy can wait in a paused go-between. |
| The leader remembers every refusal | It cannot tell which had a second copy, and some refusals are meant to be tried again. It does nothing for a load's steps, which succeed twice. |
| Withdraw after the refusal | A load's step could be taken in between, and leave no name behind. |
| Answer "unknown" | Sound, but every conflict beside a cut becomes a 504. It is what a cluster does until format 16. |
| **Withdraw before sending again** | At most one copy is alive at a time, so no kind of answer needs thought. |

## Why no copy takes effect after the answer

When `append` returns anything but a timeout, each copy that it sent is in one of three states.

1. **It was answered,** so it is gone. The network duplicates nothing.
2. **A leader of a later term has answered.** A copy names its term, and no other term's leader takes it. A leader takes office only when its own first entry has committed and all before it is applied.
   So the copy is in its state, and the answer was `Repeated`, or it is in no log that can ever commit it. A restarted voter leads only in a new term.
3. **Its name is used,** by the record or by a withdrawal. That is in the replicated state, so it outlasts restarts and elections, and the sender heard of it only after its commit.
   Names are forgotten in the end, but a copy bears a commit from before its name was used, and is refused once any name since that commit is forgotten.

If a sender dies, or its deadline passes, its client has a broken connection or a 504, and the copy may still be taken once. Three things then keep it from undoing a repeat through another node:

- **A write with a key.** If the repeat commits, the key is used. Before it is refused, the node commits `WithdrawSendings`, and a write that looked the key up before that commit is not taken.
  One that looks it up later [finds the refusal](l-1-sending-dated-too-late.md), and gets it again.
- **A restore's tokens and prefixes** have one name for all tries ([O11](O11-late-call-of-a-restore.md)).
- **An administrator's order** is dropped if another has changed that name while it was on its way to the log ([O12](O12-order-in-doubt.md)).

## Why no test saw it

The simulated network does hold bytes behind a cut, and delivers them later. But the log's fault test sends writes without conditions, and a conflict on `Reads` lasts for ever.
V1 takes a verdict that turns from no to yes, during a cut of one link that leaves a detour, within one term. No test had that. The checker's `bridge` does leave a detour, but it cuts once, nine in ten of its Graph Store writes have a key, and one of the rest must meet a conflict at that very moment.
Its new fault `late-copies` cuts one link again and again under such writes, and finds V1 in 1e4bca27. It is in no set, so every seed keeps its run. `plant-bugs.sh leave_a_stray_copy` takes the rule out, and the seeded run then finds refused writes in the log.

**Tests.** `log/tests/simulated/late_copies.rs` has a case for each kind of answer, and a seeded run of short cuts and elections under writes whose verdict keeps turning. `tests/writes/late_sendings.rs` has the key.

**Cost.** One more commit for a record whose copy went astray within a term, and one for each 4xx of a write with a key, other than a 408 or 429. Up to 1.8 MB on each voter for refused keys.
Until `hexad cluster upgrade`, a refusal beside a stray copy is a 504, and late steps of loads, refused keys and orders in doubt are as before.

# l-3: a `tag delete` that was given up still deleted a later tag

**Found by** the tester of [O12's fix](O12-order-in-doubt.md), with default settings. The command gave up on a cut-off node after 20 s. The tag was deleted and made anew through another node, and went when the first returned.

**Cause.** The node works on for 60 s. When the leader said that the order had been overtaken, it gave it a new date and sent it again. And the leader's note of changed names ended with its term.

**Fix.** An order keeps its date once it is a second old, and fails if its name has changed since. The change is noted in the replicated state, among the withdrawn keys, so it outlasts elections.
A younger order is still sent again, since its node may only have been slow to hear of the one before.

**A second fix.** That date was taken when the node began to send the order to the log, so one that was held up in a proxy, or while its node waited for a snapshot, looked new.
Now the command asks for a date first (`/admin/date`), and that never moves. Nor does that of a restore's call. A refusal is noted like a change, since a refused `tag create` could else be carried out later.

**Limit.** An order over plain HTTP without `Hexad-Sent-After` is dated by its arrival. Like a write without a key, it has no repeats that a node could know for such.

**Tests.** `an_order_that_its_node_still_sends_does_not_undo_a_later_one`, and writes: `an_order_that_is_held_up_before_its_node_…` (two).

**Cost.** One more round trip for each command, and a commit for each refusal. Of two overlapping commands for one name, the slower fails.

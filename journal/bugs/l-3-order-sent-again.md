# l-3: a `tag delete` that was given up still deleted a later tag

**Found by** the tester of [O12's fix](O12-order-in-doubt.md), with default settings. The command gave up on a cut-off node after 20 s. The tag was deleted and made anew through another node, and went when the first returned.

**Cause.** The node works on for 60 s. When the leader said that the order had been overtaken, it gave it a new date and sent it again. And the leader's note of changed names ended with its term.

**Fix.** An order keeps its date once it is a second old, and fails if its name has changed since. The change is noted in the replicated state, among the withdrawn keys, so it outlasts elections.
A younger order is still sent again, since its node may only have been slow to hear of the one before.

**Still open.** The date is taken when the node begins to send the order to the log. One that is held up before that, in a proxy or while its node waits for a snapshot, looks new.
The command would have to date it, as [a restore does](O11-late-call-of-a-restore.md). That has not been tried.

**Tests.** `an_order_that_its_node_still_sends_does_not_undo_a_later_one`. `an_order_that_is_held_up_before_its_node_does_not_undo_a_later_one` is expected to fail.

**Cost.** Of two overlapping orders for one name, one that is held up for over a second gets a 503 or 504.

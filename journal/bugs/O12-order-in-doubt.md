# O12: a `tag delete` that had failed deleted a later tag

**Found by** the tester of late copies. The node was cut off as it passed the order on, and the command exited with 1. The operator deleted the tag through another node and made it anew. When the cut healed, the new tag went.

**Cause.** The commands reported a 504 or a broken connection as a failure. And an order names no version of what it changes, and takes no key, so nothing could settle one that was in doubt.

**Fix.** Every order that may have been carried out exits with 3. From format 16 the log also notes the last commit that changed each name of a tag, token or prefix, and does not take an order that was sent before it.
At first a node that was still waiting just sent it again, which [left half of the bug](l-3-order-sent-again.md).

**Tests.** `an_order_that_was_given_up_does_not_undo_a_later_one` and `an_order_without_an_answer_exits_with_3`.

**Cost.** Scripts see 3 where they saw 1.

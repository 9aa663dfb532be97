# O12: a `tag delete` that had failed deleted a later tag

**Found by** the tester of late copies. The node was cut off as it passed the order on, and the command exited with 1. The operator deleted the tag through another node and made it anew. When the cut healed, the new tag went.

**Cause.** The commands reported a 504 or a broken connection as a failure. And an order names no version of what it changes, and takes no key, so nothing could settle one that was in doubt.

**Fix.** Every order that may have been carried out exits with 3. From format 16 the leader also notes the last commit that changed each name of a tag, token or prefix, and does not take an order that was sent before it.
A sender that still waits sends it again at once; the copy of one that has given up is dropped. The note need not outlast the term, since [a copy does not](V1-late-copy-of-a-record.md).
An order whose node is still working on it, within its timeout, can come after a later one, as any two concurrent requests can.

**Tests.** `an_order_that_was_given_up_does_not_undo_a_later_one` and `an_order_without_an_answer_exits_with_3`.

**Cost.** 8 KiB on the leader. Scripts see 3 where they saw 1.

# R7: a number that has been a hub stays in the layout after a purge

**Open.** A fix was undone, since it could lose deletes.

**Found by** a tester of history, in `log/layout` and `log/voter/base`.

**Cause.** A hub stays one for ever, and the id of a number is its value. The prefix of a band stays too.

**Failed attempt** (ac4fb69f). Inline hubs joined the purge's first batch, and passed the same scan and fences as a term. The erasure listed the hubs that stay, and the log was trimmed past it. A tester of that change found two faults:

- By reading: `feed/narrow.rs` cuts an old slice for the half of a split by the hubs of a *later* layout. Without the hub, it sends an entry to the object's half, although it is with the subject. An erasure does not wait for a paused zone, so a half there could wake, miss a delete and show the triple again. This was not reproduced, but nothing rules it out.
- On six nodes: a zone that woke after the purge counted its unswept stores, and made the numbers hubs again.

**Considered, not built.** Sending each delete to both halves leaves a misplaced insert, if its delete comes after the split. Waiting for every member does not cover one that returns with an old disk. A sound fix needs slices that can be cut without the layout, and must start no hub from an unswept store.

**What stays** of the attempt is the trim past the last erasure.

**Test.** `tests/known_bugs/R7-number-that-was-a-hub.py` is expected to fail. It replaces the attempt's `a_number_that_was_a_hub_is_in_no_file_afterwards_and_can_be_written_again`.

# `hexad update` said that nothing changed when it was sent again during an outage

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** An update exited with 3, and said to send it again with `--idempotency-key`. The second sending met a 503, or no node, and exited with 1. A script took that for the
verdict on the update, although the first sending had committed.

**Cause.** A 503 [speaks only of its own sending](c11-resent-put.md), and the command did not know the difference.

**Fix.** With a key of the caller's, the command exits with 1 only after a 400, 409, 413 or 422 from a node. Those either follow a look-up of the key, or would have met every sending.
After any other refusal it exits with 3, and says that this sending changed nothing. Without `--idempotency-key` there can be no earlier sending, and every refusal is still a 1. No HTTP status has changed.

**Cost.** The command cannot tell a first sending with a key from a later one. So that too exits with 3 after a 503, a 429 or a refused token.

**Test.** cut_short: `an_update_that_is_sent_again_during_an_outage_is_not_told_that_nothing_changed`.

# l-1: a sending that waited in a node committed after its repeat was refused

**Found by** the tester of [the fix of late copies](V1-late-copy-of-a-record.md). A keyed `MOVE` waited in a node that was cut off for 1 s, or paused for 0.25 s, or behind another request.
Its repeat was refused, and then it replaced a graph. Keeping a 400 or 412 with the key ended that case, but not those of a 409, 403 or 422.

**Cause.** The look-up of the key took the newest commit that the node knew for the time of arrival. By then the request had waited, and the node had heard of the refusal.

**A first fix** dated bytes as they were read, and gave a 503 to a sending that might be older than the refusal. It could do nothing for one that had reached no node, which is byte for byte a new try.
It also trusted a node to read its sockets within 0.2 s, and a second request with the key wiped out the first one's refusal. It has been removed.

**Fix.** Since the two cannot be told apart, an answer either stops both, or is not final.

- Every 4xx but 401, 408 and 429 is kept in the log, under the key *and* the request's fingerprint, for as long as a used key is. A request that was too large to read has no fingerprint, so its refusal holds for the whole key.
  A 403 holds only for the same rights, so that a JWT with wider ones can repeat the request.
- An update or Graph Store write that only lost to concurrent ones gets a 429, which says nothing of other sendings. `hexad update --idempotency-key` exits with 3 for it.

| option | why not |
| --- | --- |
| Keep the 409 for contention too | Clients, `hexad bench` among them, repeat after it with the same key, and would fail for ten minutes. |
| A number for each try, from the client | No standard client sends one. |

A refusal is [stored like a used key](refusals-are-forgotten.md).

**Tests.** writes: `a_refusal_holds_for_a_sending_that_…` (two) and `a_keyed_update_that_other_writes_keep_from_committing_is_asked_to_come_again`.

**Cost.** Two commits for each final refusal of a keyed write, and up to three more look-ups for a request whose key has one. A new try after a 403, 410, 413 or 422, or a revert's 409, needs a new key.

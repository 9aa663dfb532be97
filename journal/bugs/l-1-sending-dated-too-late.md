# l-1: a sending that waited in a node committed after its repeat was refused

**Found by** the tester of [the fix of late copies](V1-late-copy-of-a-record.md). A keyed `MOVE` waited in a node that was cut off for 1 s, or paused for 0.25 s, or behind another request.
Its repeat was refused, and then it replaced a graph. Keeping a 400 or 412 with the key ended that case, but not those of a 409, 403 or 422.

**Cause.** The look-up of the key took the newest commit that the node knew for the time of arrival. By then the request had waited, and the node had heard of the refusal.

**Fix.** Bytes get their whole `Date` as they are read. A sending counts as later than a refusal only if its node had given that refusal itself, or had known of it for three sweeps of the listener,
which is 0.2 s of running. After a pause of half a second it takes thirty sweeps. Any other sending gets a 503.

| option | why not |
| --- | --- |
| The newest commit at the time of the read | A node that wakes from a short pause may hear from the log before it reads its sockets. |
| The commit of 3 s ago | Every new try after a 409 would fail for 3 s. |
| Keep every refusal with its key | A 409 is to be tried again with the same key. |

**Still open.** A sending that has reached no node is byte for byte a new try, so it is applied. Only the last option, or a number for each try from the client, could end that.
The log also keeps only a key's last refusal: once another request with that key has got a 400 or 412, a sending that has yet to look it up is not checked for its age.
And a running node is trusted to read its sockets within those 0.2 s.

**Tests.** `a_refusal_that_may_be_tried_again_holds_for_a_sending_that_waits_in_a_node` and `what_is_read_after_a_pause_of_any_length_is_older_than_a_refusal_during_it`.
`…_for_a_sending_that_has_reached_no_node` is expected to fail.

**Cost.** A new try through another node gets a 503 until that has known of the refusal for 0.3 s, or 3 s after a pause.

# l-2: a keyed write was acknowledged while one zone had its shard

**Found by** the tester of [the fix of late copies](V1-late-copy-of-a-record.md), which had caused it. One zone was copying and another died. One sending rightly got a 504. A second failed for a reason of its own, found the key used, and got a 204.

**Cause.** A failed write used to ask for its key with `LookUpKey`, whose answer waits for two zones. `WithdrawSendings` took its place, and `needs_two_zones` did not list it.

**Fix.** It is listed.

**Test.** `a_write_that_only_one_whole_zone_has_is_not_acknowledged_when_its_repeat_fails`.

**Cost.** While a second zone is lacking, a keyed write gets a 503 in place of its 4xx, as it did before.

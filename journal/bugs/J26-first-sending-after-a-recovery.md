# A first sending that was held across a recovery applied twice

Status: fixed, unless a build of format 13 leads

Found by: reading; the tester of the journal reproduced it.

**How it showed.** A proxy held a write with `Hexad-New-Key: true`. Its repeat committed, and a recovery [lost the key](recovery-loses-keys.md). The held sending was then applied too.

**Cause.** The header was to mean "not sent before the recovery", but could be written before it.

**Fix.** Its value is the recovery's random id, which a recovered cluster puts on each 503. `hexad update` sends a key of its own once more with that, if it is asked to.

**Cost.** For eleven minutes after such a recovery, a client needs one refusal to learn the value. One that still sends `true` gets a 503 for that time.

**Test.** recover: `a_write_whose_key_a_recovery_has_lost_is_not_applied_again_and_new_writes_go_on`.

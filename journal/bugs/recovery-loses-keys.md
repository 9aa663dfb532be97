# A recovery that lost idempotency keys let a write apply twice

Status: fixed

Found by: [rereading the warnings](../defaults.md).

**How it showed.** Insert with a key, delete it again, damage the insert's entry in every log, and recover. The shards have both writes, so no flag is needed. The repeat of the insert got a 204, and brought the triples back.
A recovery without any log did the same, and did not even warn of the keys.

**Cause.** The keys are only in the log. The new log took every key that it lacked for a new one.

| option | verdict |
| --- | --- |
| ask for `--roll-back` | The operator's word does not stop a client's repeat. |
| refuse every unknown key until the lost ones would have expired | Right, but `hexad update` and small loads make keys of their own, and would be out for eleven minutes after a disaster. |
| the same, unless the sender says that the key is new | Chosen: `Hexad-New-Key: true`. A loader's calls name their epoch, so its keys are always new. |
| shorten the time by the age of the files | It would trust a clock, which [the log's time](../../crates/log/src/voter/clock.rs) never does. |
| a `Retry-After` of the time that is left | It tells `curl --retry` to wait until the repeat is taken for new. It stays 1, and the text says not to wait. |
| a field with the end of that time | Folders of format 12 and 13 are recovered too, and a build of format 13 could then not come back. |
| start the log's time again at 0, with keys that have "expired" | Chosen. No key expires by itself in the first 660 s, so that state is unambiguous, and no shape changes. The keys that are kept live up to eleven minutes longer. |

An idle log makes one commit when the time is over, or each new leader would begin it again.

**What is left.** A proxy that holds a first sending with the header across a whole stop, recovery and start [could still apply it twice](J26-first-sending-after-a-recovery.md), until the header named the recovery. A build of format 13 that leads such a log does not refuse.

**Tests.** recover: `a_write_whose_key_a_recovery_has_lost_is_not_applied_again_and_new_writes_go_on`. In the simulation, `for_ten_minutes_after_a_recovery_no_key_of_a_kept_write_is_taken_for_new`.

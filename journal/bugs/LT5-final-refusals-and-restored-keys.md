# LT2, LT5, SV5: keyed writes applied twice, or after a final refusal

Found by the independent tests of the fixes of KN25 and CN2.

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| LT2 | A repeat applied again in a restored cluster, if the clock of `hexad restore` was fast. | Keys were left out after half an hour, by two machines' clocks. | They are always restored. |
| LT5 | A write that had got a final 400 applied in a restored cluster. | The verdict was restored, but not the mark on its key that makes a node look for it. | The log lists the marked keys after the used ones, and the restore marks them again. |
| SV5 | A repeat with a renewed JWT got a 403, and the first sending, which was held up, then applied. | The verdict was kept under the JWT's rights. | It is kept for the subject. |

**Not chosen for SV5:** a 401, as for a lost role. `hexad update` always sends a key, so every JWT's mistake in a graph's name would end with an unknown outcome.

**Cost.** For ten minutes after any restore, the very same request under the same key gets its old answer, even if the client means a new write. A write that got a 403 needs a new key once its sender has the right.

**What is left.** The log keeps the marks of the last 49,152 refusals, so a backup lacks earlier ones of its eleven minutes. No backup knows of a refusal that came after it.

**Tests.** backup: `a_backup_of_either_kind_has_the_keys_of_just_its_own_writes`. access: `a_jwt_gives_exactly_the_rights_of_its_claims`. `fixed/LT2-*.py`, `fixed/LT5-*.py` and `fixed/SV5-*.py`.

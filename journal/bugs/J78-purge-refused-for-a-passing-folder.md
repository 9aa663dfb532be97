# J78: a purge was refused just after nodes had joined

**Found by** the check of format 15.

**Cause.** By reading: a shard's folder without an open store counts as set aside, also just before it opens and as it goes.

**Fix.** If all that is set aside is of the kinds that nodes remove, the purge waits up to 15 s.

**Test.** `a_purge_waits_for_a_folder_that_is_only_passing_between_replicas`, which makes the folder by hand.

**Cost.** Such a refusal comes 15 s later.

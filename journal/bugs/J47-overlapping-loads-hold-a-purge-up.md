# J47: overlapping loads held a purge up for ever

**Found by** the check of format 15, and reproduced with loads and with dumps.

**Cause.** Nothing is erased while a load is open, and nothing held new ones back.

**Fix.** A leader that refuses an erasure for an open load has new ones wait. So that a stuck dump cannot stop all loads, that lasts 40 s, and twice as long for each further generation of loads. It lapses if the purge stops asking. None of it is stored.

**Test.** `a_purge_ends_although_each_dump_begins_before_the_last_has_ended`.

**Cost.** Loads, dumps and large updates wait meanwhile. An update with a short timeout can get a 503.

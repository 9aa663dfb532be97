# R3: tags kept a purge from beginning

**Found by** the tester of history: with 365 tags and 1.5 million later triples it timed out.

**Cause.** The whole difference from each tag, with its inserts, went through one node.

**Fix.** From format 16, each shard finds what it has lost since the oldest tag in one pass, and looks that up only in the tags that may hold it.

**Test.** `a_purge_checks_hundreds_of_tags_at_once_and_names_only_those_with_deleted_triples`.

**Cost.** A new message. The pass still reads all runs that are newer than the oldest tag within one request, which was not tried on a large store.

# E5: A confined load can make the six orderings disagree, so an answer depends on the plan

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

A client committed one triple in the orderings by subject and another in those by object. No node compared the lists.

The node that opens a confined load now draws a key, which stays in the commit log and never reaches the client. Each replica adds up a SipHash of every triple of a list, and keeps the sum in the name of an empty file beside the staged one, so that it
survives a restart. The node that takes the commit asks the holders for the sums, adds them over all shards, and refuses unless the six are equal. A list or a shard that is left out shows in the same way.

It costs a hash for each entry, and two more syncs for each list. The log's format and the peers' messages changed; the client's calls did not.

Test: `a_commit_is_refused_unless_all_orderings_hold_the_same_triples` (replicas). The reproduction script exited with 1 before, and exits with 0 now.

**Attempts to break it.** A loader swapped the columns of one ordering, crossed the objects of two triples, left three orderings
empty, named no holders, named a shard that does not exist, and sent half of its lists under another load. Each was refused. An
honest list through the same client was committed.

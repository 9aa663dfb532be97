# E2: A confined load can give a term a second id, and queries then treat it as two terms

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

A client loaded a dictionary with a term that the store had already, and used the new id in its graph. The nodes accepted any id that had a text, even one that had lost its term to an older id.

While a replica receives a list in SPO, PSO or OPS order, it now sends the ids of the first column to their shards. Those look each id's term up, and that term's id, and the list is refused unless it is the same id. All orderings hold the same triples
([E5](e5-orderings-disagree.md)), so that covers every position. It also covers ids that lost in another load, or between an upload and its adoption, and it needs no state, since the oldest id wins for good.
The ranges of known ids, which a client could have fragmented without limit, are deleted.

It costs each replica two look-ups for each distinct subject and object of a confined load. Ten million triples into three nodes of 128 MiB, on four shared cores, took 10.0 s to index in place of 8.8 s. Only the peers' messages changed.

Test: `an_id_that_lost_its_term_to_an_older_one_is_refused_in_every_position_and_every_load` (replicas). In `a_confined_client_can_store_only_valid_triples_of_terms_that_exist`, an object without a term is now refused with the list in which objects come first, and
no longer with the SPO list; so the test sends all six. The reproduction script exited with 1 before, and exits with 0 now.

**Attempts to break it.** Two open loads each adopted a second id for a stored term. One was aborted, and the other used its id.
That was refused, and so was an id without a term that was only in the orderings whose ids are not looked up.

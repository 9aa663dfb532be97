# C12: an update was refused because of a state that never existed

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** `DELETE WHERE { GRAPH :g { ?s ?p ?o } } ; CREATE GRAPH :g` got "the graph already exists" while another client inserted into `:g`.

**Cause.** Each operation reads a new snapshot, under changes that were computed from older ones. Only a commit checked that they agree.

**Fix.** When an operation fails with a 400 or a 422, `confirm_reads` in `crates/node/src/update/attempt.rs` has the log check what the earlier operations read, with a
write that changes nothing. On a conflict the update runs again. The failing operation's own reads are left out: they are from one snapshot, and would turn a true
refusal into a 409 on a busy graph.

**Cost.** One empty commit for such a refusal, if anything was committed while the update ran.

**Test.** update: `an_update_is_not_refused_for_a_state_that_never_existed`, which fails without the check. The reproduction script showed the bug on 3cbfda1, and now holds.

**Attempts to break it.** The same update, and a conditional insert followed by `COPY`, each ran 25 times while another node filled and dropped the graph. None was
refused.

Seven updates that end in `CREATE`, `DROP` or `MOVE` and succeed on every state ran 60 times each beside such a writer, half of them with keys. None got a 400; one got some 409s.

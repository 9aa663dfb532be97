# G4: with a slow name server, no peer could be dialled

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** The name server took 1.2 s over each answer, and a node that restarted never reached its peers again.

**Cause.** The second that a dial may take also covered the look-up. The late answer was thrown away, and each try began a new one.

**Fix.** A look-up runs by itself, and its answer is kept for the next dial (crates/runtime/src/network/names.rs). The command line does the same, since a loader takes a node
that does not answer a ping within 0.8 s for silent.

**Cost.** After a name has moved, one dial goes to the old address.

**Test.** `an_answer_that_comes_too_late_for_one_dial_serves_the_next` in names.rs, and `a_cluster_works_while_its_name_server_is_slow_or_silent` in tests/tests/names.rs. The reproduction script exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** By reading only; no fault was found. See [G5](g5-silent-name-server.md).

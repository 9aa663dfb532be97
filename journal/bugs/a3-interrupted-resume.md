# A3: A `hexad cluster resume` that is cut short loses a shard for good

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** The command was cut short with one node having it in force. The others went on without that node, and when it returned they set aside all replicas of a shard.

**The cause.** The command was a two-phase commit among nodes that have no quorum. That cannot be made atomic.

**The fix.** The command is deleted, with `POST /admin/resume`, the waiver in the log, the file `resumptions`, the folder `set-aside` and the digest in the handshake. `hexad recover` is the one way to go on without voters.
It works on stopped folders, can be repeated, and begins an epoch that every handshake checks.

**The cost.** Going on without a voter now takes an empty stand-in, or a stop of every node. The folder's format is raised, so a folder that took part in a resumption is refused.

**The test.** repair: `three_nodes_wait_for_the_one_that_alone_holds_some_writes_and_name_it` finds neither the command nor its endpoint, and ends with the 20 writes that its predecessor dropped. Its reproduction script showed the bug on `3cbfda1`, and holds with the fix.

**Tests that were replaced.**

- The 21 tests of `replicas/resume.rs` went with the command. The faults of seven are in `replicas/absent.rs`, where the cluster must wait and then have every write.
- log: `a_waiver_is_refused_if_the_only_log_left_is_long_but_a_deposed_leaders` is now `an_empty_stand_in_does_not_end_the_wait_if_the_only_log_left_is_long_but_a_deposed_leaders`.
- repair: `a_load_that_began_before_a_resumption_is_not_listened_to_after_it` is now the same across `hexad recover`.
- The simulated operator's round `Resume` is `KeepVotersAway`. It fails if the log goes on, and excuses no loss.
- The checker's `resume` and `resume-half` are `restart-without-zone` and `lose-half`, and wait. `unsafe-resume` is gone, and `resume-without-shard` is `lose-shard`.

**Attempts to break it.** By reading only. The command and its endpoint are gone, and `quorum.rs` has no case left in which half of the voters count alone.

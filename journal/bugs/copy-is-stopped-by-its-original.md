# A copy of a cluster with tokens was stopped by its recovered original

- **Found by** `an_old_recovery_is_undone_after_this_version_has_written`, which failed now and then beside the tests that run the same archive on its own port.
- **How it showed.** A copy, with every address changed, undid its recovery. Its nodes then wrote `superseded.json` and stopped.
- **Cause.** It looked like a fault of the tests, but was the node's. A copy also dials the addresses in its layout, and the original refuses such callers without naming its epoch. The newer refusal for a missing `peers.key` came before that one, and does name it.
- **Fix.** The check for a copy comes first. Making the tests take turns was rejected, since it would have hidden this.
- **Test.** `a_copy_whose_recovery_is_undone_is_not_stopped_by_the_original`.
- **Cost.** A caller without the key that knows the cluster's name can tell whether a member is at an address that it has guessed, and learns the number of the node that it called.

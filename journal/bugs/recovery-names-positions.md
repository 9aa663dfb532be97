# `hexad recover` named commits that no client had seen

Status: fixed

Found by: reading, and then reproduced on real processes.

**How it showed.** One refusal said "all shards reach commit 406025609485287" and "no surviving replica can reach commit 16". The second is a position in the log.
Worse, it said that a set-aside folder had the commits up to 389423880375553, when the last write there had been acknowledged as 389474563660042. An operator who compares those decides on `--roll-back` by a wrong number.

**Cause.** The reasons of the plan printed positions. And a set-aside folder's commits were numbered by the survivors' layout, although each later leader draws numbers of its own.

**Fix.** The plan's reasons give a client's numbers, from the newest layout of the history in question. Where no layout can number it, as for two histories that contradict each other, the message says "entry".

A commit that was known only from a member's note or stores, with no layout of its leader at hand, was still numbered by the last known leader (KN46). A number is now given only if the commit has the Raft term of that layout.
Otherwise the refusal says that there are commits of a later leader. `a_commit_of_a_leader_whose_layout_is_lost_gets_no_number` shows it.

**What is left.** The errors of running nodes count positions, as their logs do.

**Tests.** recover: `a_refusal_names_the_commits_of_a_folder_that_is_set_aside_as_their_clients_know_them` and `a_refusal_names_the_commits_that_a_shard_lacks_as_their_clients_know_them`.

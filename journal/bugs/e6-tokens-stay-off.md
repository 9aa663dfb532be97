# E6: `hexad cluster up` reports success when it is given a token for a running cluster, and tokens stay off

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

`up` saved the changed file, started only the nodes that were down, and said that all were ready. A node reads its file once, so the running ones kept their old settings.

The launcher now notes in `run/ID.toml` what each node was started with: all of the file but the other machines. If a node that `up` is asked for runs with anything else, whether by a flag,
by `--config` or by an edit of `cluster.toml`, it fails before it saves, and says to run `down` first. With `--only`, it names the other nodes that keep their old settings. It also refuses,
before saving, settings for tokens that the nodes would refuse ([E7](e7-node-without-tokens.md)).

It costs a restart for a change of settings, as it always did in fact; and a running cluster can no longer be grown with other settings in one command, except by `--only`.

Test: `up_applies_a_first_token_to_every_node_or_fails` in `tests/tests/access/policy.rs`. The reproduction script exited with 1 before, and exits with 0 now.

**Attempts to break it.** `up` on a running cluster with a new `anonymous_role`, and with another `--memory`, failed and left the
file as it was.

`up` with a token also failed, and changed nothing, while one node was down, while all were paused, and together with `--nodes`. So it did with `--certificates`.

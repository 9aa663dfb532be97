# E7: One node that is started without the tokens setting opens the whole cluster to anybody

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

A node was restarted with a file that lacked `admin_token_sha256`. Anonymous clients could then read, revoke tokens and `DROP ALL` through it. Whether tokens were asked for, which
token was the first, and `anonymous_role` were each node's own settings.

They are now one `AccessPolicy` of the cluster. The founding one is in every folder's identity, and later ones are in the commit log's layout. A node whose file differs refuses
to start, or stops as soon as the log tells it so. A file changes the policy only if it turns tokens on, or has a higher `http.access_version`. So a lost first token can still be replaced, and an old
file never wins. No file turns tokens off. A node that has just started, was frozen or is out of touch confirms the layout before it judges a request, and the founding is refused if the
node that took the request has another policy than the one that carries it out.

Costs: the folder's format and the peers' messages changed. A node with a stale file does not run. Changing the first token or `anonymous_role` takes a second setting. During an outage, a node that is out of
touch answers 503 to all but `/metrics`, the cluster's page and the probes, which go by the last policy that it knows. A running node follows a change when it hears of it, and not at the instant of the commit.

Tests: `a_node_whose_file_would_let_others_in_does_not_run` and `a_node_that_missed_the_coming_of_tokens_lets_nobody_in` in `tests/tests/access/policy.rs`. The reproduction script exited with 1 before, and exits with 0 now.

**Attempts to break it.** A node was started without the hash but with a higher `access_version`, and with `anonymous_role =
"admin"`, on its own folder and on an empty one. It stopped each time, and answered none of the anonymous requests that were sent
to it meanwhile. Doubled slashes, `..`, escapes and the prefix `/confined` reached no administrator's path.

Later, the first token was set, and then replaced while another node was frozen, each time through one restarted node. All three nodes then refused anonymous clients and the old token.

Tokens were turned on after the founding, and the cluster was then recovered from one folder with the file from before. The launcher and the node refused that file, and with the right one the tokens held.

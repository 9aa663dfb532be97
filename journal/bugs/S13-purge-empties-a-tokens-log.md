# A purge took a token's commits off its list

Status: fixed

Found by: a tester of access.

**How it showed.** A token filled and dropped its graph. After a purge its list had neither commit.

**Cause.** The graph's name was erased, so no rule could match it.

**Fix.** A token sees such a commit if it is the author. Others' commits stay hidden: a hash of the name would keep what a purge must erase. The cost is that a later token of the same name sees their times too.

**Test.** history: `a_commit_whose_graph_is_erased_stays_on_its_authors_list_and_passes_for_no_other_graph`.

## Others' commits

A purge now keeps a name that a stored token has in full. The token holds that text anyway, and the first purge after its revocation erases it.
The test is `a_purge_leaves_the_commits_of_others_on_the_list_of_a_token_that_names_their_graph`. The one above now uses prefixes, so that its name is still erased. It costs a look-up for each such token and batch.

For a JWT or a later token no fix is possible: whatever could say if an erased name matches any given rule would give the name away, a letter at a time.
For a prefix that a stored token has at the time, the purge could note the erased ids that it covers. That set has no bound, and was not built.

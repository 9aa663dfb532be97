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
`S13-purge-shortens-a-later-tokens-log.py` is expected to fail.

## Prefixes

**Fix.** From format 16 on, a purge stores a term for each listed graph that it erases, and each stored token's prefix that covers it: a hash of the prefix and the id. A list looks those up for its reader's prefixes. A reader of `*` needs none.

**Not chosen.** To keep the names would let a token with `http://*` turn their erasure off. A set of ids in the layout has no bound, and pages of them would need a new record.

**Tests.** history: `purges_erase_a_name_and_leave_its_commits_on_the_lists_of_only_the_tokens_with_its_prefix`, and `fixed/S13-purge-shortens-a-prefix-tokens-log.py`.

**Cost.** Where a token has a prefix, each batch of a purge reads the whole list of commits, and waits until it can write its marks. Each has 45 bytes of text and stays for good. It can confirm a guess of a revoked token's prefix.

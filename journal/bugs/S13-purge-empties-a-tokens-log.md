# A purge took a token's commits off its list

Status: fixed

Found by: a tester of access.

**How it showed.** A token filled and dropped its graph. After a purge its list had neither commit.

**Cause.** The graph's name was erased, so no rule could match it.

**Fix.** A token sees such a commit if it is the author. Others' commits stay hidden: a hash of the name would keep what a purge must erase. The cost is that a later token of the same name sees their times too.

**Test.** history: `a_commit_whose_graph_is_erased_stays_on_its_authors_list_and_passes_for_no_other_graph`.

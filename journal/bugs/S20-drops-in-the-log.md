# S20: a token's log tells which IRIs hidden graphs use

Status: fixed

Found by: the tester of access.

**How it showed.** Of 20 drops of graphs that did not exist, the log listed the three whose names a hidden graph had used.

**Cause.** The clear of a name without an id was left out before the commit's graphs were noted.

**Fix.** Every clear that was asked for is noted.

**Cost.** None.

**Test.** access: `the_log_lists_a_drop_whether_or_not_a_hidden_graph_has_used_the_name`.

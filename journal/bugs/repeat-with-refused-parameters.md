# The repeat of a committed update got a 400 after an upgrade

**Found by** a tester of upgrades. A keyed update with an empty `using-graph-uri=` committed on 0.2.0. This version refuses that, and told the repeat that nothing had changed.

**Cause.** Parameters were checked before the key's state was.

**Fix.** If the key has been used, such an update gets a 504 that names the commit. Without sound parameters there is no fingerprint to say more. So does a write to the Graph Store, or a revert, which a later reading found. The Graph Store now also asks for the key before it checks the right to the graph.

**Test.** writes: `refused_parameters_do_not_say_that_a_used_key_has_changed_nothing` and `refused_headers_do_not_say_that_a_graph_write_or_a_revert_has_changed_nothing`.

**Cost.** Such a refusal waits for the look-up.

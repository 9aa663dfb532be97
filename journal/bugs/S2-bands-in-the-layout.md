# S2: the layout tells a limited token the namespaces of hidden data

Status: fixed

Found by: the tester of access.

**How it showed.** The loader's first call returned each band, with its prefix and its share.

**Cause.** Two fields were blanked, and bands joined the layout later.

**Fix.** Such a client gets a new layout, with only the version, the placement, the format and the numbering of commits.

**Cost.** None.

**Test.** access: `the_calls_of_a_small_load_tell_nothing_of_hidden_graphs`.

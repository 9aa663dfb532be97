# S5: a limited token gets the size of a hidden load

Status: fixed

Found by: the tester of access.

**How it showed.** 24 replacing loads with chosen bounds gave the exact number of quads in a load of hidden graphs.

**Cause.** The log counts a load of several graphs towards every graph, and the client chose the bound's snapshot.

**Fix.** For such a client the node counts the graph itself, and counts again after a refusal. Only the graph's own size gives a 409.

**Cost.** One more count for each such load.

**Test.** access: `the_calls_of_a_small_load_tell_nothing_of_hidden_graphs`.

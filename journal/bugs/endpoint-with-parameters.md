# `--endpoint` with parameters made a command use another graph

Status: fixed

Found by: a tester of the clients, with real processes.

**How it showed.** With `--endpoint 'http://host/sparql?default-graph-uri=http://e/g'`, `hexad query` answered from an empty graph, and `hexad update` deleted what it had to keep. Both exited with 0.

**Cause.** `/sparql` was appended to the URL as text, and so to the graph's name.

**Fix.** An endpoint with `?` or `#` is refused (`parse_endpoint` in `crates/hexad/src/client/mod.rs`). It costs nothing.

**Test.** hexad: `an_endpoint_with_parameters_is_refused`, which fails without the fix.

# M14: an endpoint that closed a kept connection failed a `SERVICE`

Status: fixed

**How it showed.** An endpoint closed an idle connection just as the next request arrived. `SERVICE` got a 400, and `SERVICE SILENT` a 200 without the remote rows.

**Cause.** The HTTP library repeats a request only if none of it was written.

**Options.**

| | |
| --- | --- |
| The library's retry policy | It takes the next connection from the same pool. Connections that went idle together are closed together, so no fixed number of tries is enough. |
| Keep no connections | A join sends one request for each 256 rows, and each would pay for a TLS handshake. |
| Repeat once, with a second client that keeps none (chosen) | The library does not say whether a connection was reused, so an endpoint that drops a new one is asked twice as well. A query changes nothing, so that is harmless. |

A failure to connect is not repeated, and nor is an answer that has begun: those are the endpoint's failures, which `SILENT` is for.

**Relatives.** `LOAD` and a node's fetch of a JSON-LD context make a client for each download, and so looked safe. But a redirect to the same server reused the connection,
and `CLEAR DEFAULT; LOAD SILENT` then left the graph empty. They now keep none. `hexad load` makes a client for each hop of a context's redirects, and was safe.
The commands' own connections to a node, and those to S3, were left as they are: a failure there is reported, never hidden.

**Test.** federation: `kept_connections`, whose server closes or resets every connection at its second request. Both tests fail on bca937f.

**Attempts to break it.** A mock endpoint closed every connection on reading its second request. All 39 queries and updates with `SERVICE SILENT` still got its answer. Nothing was found. TLS was not tried.

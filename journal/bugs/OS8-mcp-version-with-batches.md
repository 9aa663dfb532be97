# `/mcp` agreed to a version whose batches it refused

**Found by** the test with outside programs (OS8).

**How it showed.** A client agreed on the version 2025-03-26, in which a server must take batches of JSON-RPC, and its batch got a 400. The library has none, and later versions dropped them.

**Fix.** That version is no longer agreed to. The report suggested offering only later ones, but a client of that time knows none of them, and would hang up. So it is offered 2024-11-05, which has all that hexad uses but the hint that a tool only reads.

**Test.** `no_version_is_agreed_on_that_has_batches` in `tests/tests/discovery.rs`, which fails with 14e1b461.

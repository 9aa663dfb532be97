# S14: `hexad bench` sent the token in clear to a port with TLS

**Found by** the tester of access. It was given `http://` for `https://`.

**Cause.** It has its own HTTP client, which lacked the other commands' probe. It also read `HEXAD_TOKEN` but not `HEXAD_ENDPOINT`, and so took the token to its default port. That showed only when the tester's script still failed with the probe in place.

**Fix.** Its connections make [the same check](S17-token-in-clear-behind-a-tls-proxy.md) before the first request with a token, and it reads both variables.

**Test.** `a_token_is_not_sent_to_a_port_that_refuses_plain_http`.

**Cost.** One or two more requests for each endpoint beyond loopback.

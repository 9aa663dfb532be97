# X7: behind a proxy, the service description sent clients elsewhere

- **Found by** the independent test of clients, with nginx and Comunica.
- **Cause.** `sd:endpoint` was made of the node's own scheme and the `Host` header.
- **Fix.** It follows `X-Forwarded-Proto`, `-Host` and `-Prefix`. `http.base_iri` was rejected: it may be a mere namespace, and clients would then send their updates to a stranger.
- **Test.** `proxies_and_repeats::the_description_names_the_endpoint_that_a_proxy_was_asked_for`.
- **What remains.** A proxy that sends none of these cannot be told from a client.

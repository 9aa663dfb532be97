# S17 (J40): the token went in clear to a proxy with TLS

**Found by** the tester of access. The proxy answered plain HTTP with a 400.

**Cause.** Any answer to the probe counted.

**Fix.** Only a success or a 401 counts. To ask for a 200 from `/health` alone would have shut out proxies that pass on only `/sparql`, so that path is tried second.

**Test.** `a_token_is_not_sent_to_a_port_that_refuses_plain_http`.

**Cost.** A plain proxy that answers both with a 403 or a redirect is no longer sent the token.

# Z5 and Z6: an organisation's certificates did not work

**Found by** a tester of outside software. Peers and clients got `UnknownIssuer`.

**Cause.** Only the first certificate of each file was read. `hexad certificates` never read `ca.pem`, and always named its own authority as the issuer.

**Fix.** All certificates are read. The issuer is the one in `ca.pem` that has the public part of `ca.key`, and each new certificate is verified before it is saved.

**Test.** `an_organisations_intermediate_authority_issues_a_chain_that_peers_accept`.

**Cost.** The binary gains a parser of certificates.

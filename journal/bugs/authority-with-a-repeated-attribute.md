# `hexad certificates` could not issue under an authority with two `DC`s or `OU`s

**Found by** a tester of certificates. The command's own check failed with `UnknownIssuer`.

**Cause.** The library holds a name as a map by attribute, so the issuer that it wrote was not the authority's subject.

**Fix.** The subject's bytes are put in as the issuer, and the certificate is signed again.

**Test.** `tests/known_bugs/fixed/authority-with-a-repeated-attribute.py`.

**Cost.** None.

# Z7: a JWT that is signed with ES512 was refused

**Found by** a tester, with a provider of their own. It got a 401 that spoke of a "JSON error".

**Cause.** The JWT library lacks that algorithm.

**Fix.** `p521` checks the signature, and the library still checks the claims. Ed448 is still refused.

**Test.** `tests/known_bugs/fixed/Z7-jwt-signed-with-es512.py`, with eight unsound JWTs too.

**Cost.** One more dependency.

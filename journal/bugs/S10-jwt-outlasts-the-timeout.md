# S10: a request with a JWT outlasted its timeout

**Found by** the tester of access, with a silent provider.

**Cause.** The request fetched the keys itself, without its deadline.

**Fix.** The fetch is a task of its own, for which the request waits until its deadline.

**Test.** `a_timeout_bounds_the_wait_for_a_silent_provider`.

**Cost.** None. A timeout in a form's body is not known yet at that point.

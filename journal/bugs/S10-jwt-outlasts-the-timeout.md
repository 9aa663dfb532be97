# S10: a request with a JWT outlasted its timeout

**Found by** the tester of access, with a silent provider.

**Cause.** The request fetched the keys itself, without its deadline.

**Fix.** The fetch is a task of its own, for which the request waits until its deadline.

**Test.** `a_timeout_bounds_the_wait_for_a_silent_provider`.

**In a form,** the timeout was not known yet at that point. A form of up to 16 KiB with a `Content-Length` is now read once its token has waited 0.1 s. The test is `tests/known_bugs/fixed/timeout-in-a-form-and-a-silent-provider.py`.

**What is left.** Longer or compressed forms wait as before, since a client that is not let in yet must not hold more memory.

**Cost.** None.

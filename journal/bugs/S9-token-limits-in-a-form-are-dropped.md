# S9: limits that were posted as a form were dropped

**Found by** the tester of access. `curl -d expires=1h` made a token without limits, and `-d at=…` tagged the latest commit.

**Cause.** These routes read only the URL.

**Fix.** The router refuses a body that is not empty, on all its guarded paths but the loader's.

**Test.** `limits_in_a_form_are_not_dropped`.

**Cost.** A script that sends a needless body, such as `{}`, now gets a 400.

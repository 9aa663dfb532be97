# A dump that failed before it connected left a valid, empty document

Status: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** With a `HEXAD_CA` that could not be read, `hexad dump` wrote nothing to standard output. It exited with 1, but the program at the other end of the pipe saw the dump of an empty store.

**Cause.** The HTTP client was built, from the certificate and the token, before the code that marks a dump as incomplete was reached.

**Fix.** The dump is given that error, and treats it as it does an unreachable node. A command line that cannot be parsed still writes nothing to standard output, since no dump has begun.

**Cost.** None.

**Test.** backup: `a_dump_that_cannot_even_try_to_connect_ends_in_an_invalid_line`, which fails without the fix.

# S4: a read token let a foreign web page write

**Found by** the tester of access. With `anonymous_role = "admin"`, a page's `DROP ALL` got a 403 without a token, and a 204 with a read token.

**Cause.** A token's role was raised to the anonymous one, while the token also lifted the checks on pages and hosts.

**Fix.** It is raised only as far as the same request would get without its token.

**Test.** `a_read_token_does_not_give_a_page_the_anonymous_role`.

**Cost.** None.

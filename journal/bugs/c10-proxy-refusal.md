# C10: a proxy's 503 was reported as "nothing changed"

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** A proxy passed a write on and then answered 503. `hexad update` and `hexad load` exited with 1, although the write had committed.

**Cause.** The commands went by the status alone.

**Fix.** A node's 4xx and 503 bear the header `Hexad-Refused`, and the commands believe no other refusal. Anything else after the request was sent, a page with status 200 included,
is exit status 3. The commands no longer follow redirects, since a refusal at the second address says nothing of the first request.

**Cost.** A proxy's own honest refusal, such as a 413, is now reported as an unknown outcome. An endpoint that redirects must be given by its final URL.

**Test.** `a_proxys_refusal_leaves_the_outcome_unknown` in tests/tests/cut_short.rs. The reproduction script exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** Twelve kinds of refusal were sent to a node. All bore the mark but the two 431s, which the HTTP library sends by itself; for those the commands
say that the outcome is unknown, which is safe. An update that committed after its timeout, with two of three nodes paused, exited with 3.

A proxy then answered each of the last three requests of an update, a small load, a staged load and a restore by itself, in eight ways. One was a fault, of the opposite kind: after a page with status 200, a small load exited with 0 whether or not
it had committed, since the page's first byte decoded as the commit's number. An answer must now decode with no byte left over, and the load exits with 3 (`a_proxys_page_is_not_taken_for_the_commit_of_a_load`, which fails without that).

A page of a single byte still passed. Each call now ends with 16 random bytes, which the node repeats after its reply, and no other answer counts (the same test, which fails without that). That changes the protocol of loads,
dumps and backups: the commands refuse a node that does not repeat them. A proxy's page also passed for the receipt of a staged file, so the load committed files that no node had. A receipt must now be an
empty 201 (`a_proxys_page_is_not_taken_for_the_receipt_of_a_file`, which fails without that).

Small and staged loads, a backup, a restore and a dump all worked through nginx with compression on, both as the endpoint and as the proxy of every call.

A tester of the clients found two more wrong exit statuses. `hexad token revoke` and `hexad query` took a proxy's own page, with status 200, for success. They now need a 204 or `Hexad-Commit`, as do the commands that wait for an order.
And a repeat of a committed update with `--timeout 0` exited with 1, since a node refuses that timeout before it looks the key up; it now exits with 3. Neither change costs anything. The tests, in cut_short, fail without them:
`a_proxys_page_is_taken_neither_for_an_answer_nor_for_a_revocation` and `a_repeat_that_has_no_time_left_is_not_told_that_nothing_changed`.

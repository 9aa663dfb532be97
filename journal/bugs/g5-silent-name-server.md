# G5: a silent name server made a healthy cluster fail every request

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Six nodes were ready, the name server fell silent, and every query and update failed.

**Cause.** Each connection looked its peer up afresh.

**Fix.** A node looks up each peer as soon as it learns of it, dials the last address that it was told, and refreshes that in the background. There is one look-up at a time for each name,
on at most 16 threads of their own, so none takes a thread that the log needs.

**Cost.** Addresses are not kept on disk, so a node that starts while the name server is silent waits for it.

**Test.** `a_known_address_is_used_while_the_name_server_is_silent_or_fails_and_follows_a_move` in crates/runtime/src/network/names.rs, and
`a_cluster_works_while_its_name_server_is_slow_or_silent` in tests/tests/names.rs. The reproduction script exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** `LOAD`, `SERVICE` and contexts still used the HTTP client's own resolver. With a silent name server, 1,400 requests that timed out left a node
with 521 threads, which is a whole pool of blocking ones. They now share one look-up for each name, and wait for it, since nothing would show a stale address (names:
`requests_that_wait_for_a_silent_name_server_leave_no_threads_behind`, which fails without that).
On six real nodes, loads, dumps and the launcher worked while every answer took 4 s, while one name got none, and while none did. In the first two cases a node was restarted, and was ready within 12 s.

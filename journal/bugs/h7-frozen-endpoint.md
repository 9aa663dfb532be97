# H7: commands waited for ever on a frozen node

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** `hexad query`, `hexad update` and the administrative commands never ended when their node was paused, whatever `--timeout` said.

**Cause.** Their HTTP client had no limit on time.

**Fix.** A request fails once the node has sent nothing for its `--timeout` and 10 s more, or for 90 s if it is administrative. Only the node knows its default timeout, so
the command also pings it, and gives up after five missed pings in a row, which take 20 s. An update then exits with 3, and prints its key.

**Cost.** A node that is paused for over 20 s fails the commands that wait for it, although it might have answered later.

**Test.** `commands_end_when_their_node_is_frozen` in tests/tests/cut_short.rs. The reproduction script exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** A query whose reader took a minute over its answer, in pauses of 4 s, was not taken for a frozen node, and exited with 0.
`cluster split`, `cluster copies`, `token revoke`, `restore` and queries with and without `--stream` gave a paused node up within 20 s. `cluster retire` and `cluster down` worked beside it.

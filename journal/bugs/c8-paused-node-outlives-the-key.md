# C8: a request that waited in a paused node outlived its key

Status: fixed

**How it showed.** An increment was sent to a paused node, and with the same key to another. When the first woke after 680 s, it applied it again.

**Cause.** Nothing told the log how old a request was. There were two more ways to the same end: a repeat that is sent in the ninth minute and waits for three, and one
that simply runs for minutes, as a `LOAD` or a slow upload can.

**Fix.** A node gives each request a commit that it knew three running seconds earlier (`crates/server/src/arrival.rs`), and looks its key up as soon as the head has
arrived. Each file of keys notes the first commit after its ten minutes; an idle leader makes one. A look-up that predates that commit of an expired file gets a 504.
One that finds the key unused says through which commit, and the write is taken only while every later key is remembered.

A request that is held up before it reaches the node's machine, as in a proxy, counts as sent when it arrives.

**Cost.** A keyed write takes one more round trip to the leader, without a sync. If keys have expired meanwhile, keyed writes get a 504 for three seconds after a node has
been paused or cut off for over half a minute, or its start was paused or stood still for 20 s. So does a keyed update that runs for over eleven minutes, which needs a raised
`query_time_max`. The log's entries, state and messages have changed, and the folder format with them.

**Test.** log: `a_request_that_outlives_the_key_of_its_first_sending_is_refused`; server: `what_is_read_soon_after_a_pause_counts_as_sent_before_it`. Both use calls that
the fix adds, so they could not be run without it. The reproduction script showed the bug on 3cbfda1, and now holds.

**Attempts to break it.** Two faults were found, on six nodes whose keys had really expired. A small load has a key too, and was not dated: one that waited in a paused
node behind a proxy replaced its graph a second time twelve minutes later, and so removed an acknowledged write. It is now looked up like any keyed write, which costs it
a round trip (replicas: `a_small_load_that_waited_until_its_key_expired_is_not_applied_again`). And after a plain `cluster down` and `cluster up`, or a long wait for its
cluster, a ready node answered keyed writes, and so every `hexad update`, with 504 for two seconds. Until it is ready a node now goes by the newest commit that it knows,
unless its clock shows a pause, and a node that answers clients while it waits knows that its backlog is new (server:
`the_first_requests_after_a_start_are_new_unless_it_was_paused` and `a_listener_stays_new_through_a_slow_start_but_not_through_a_pause`). A pause during a start that the
node's monotonic clock does not show is not noticed.

Both cases were run again with the fixes, again after the keys had expired. The later write stayed, and every keyed write got a 204 after each of five kinds of restart.

Ten kinds of request then waited for twelve minutes in a paused follower, a paused leader and a node that was cut off: on new and old connections, with half a head or half a body, with `Expect`, as a form, at `/store`, and behind 2,000 others.
One was applied twice in both paused nodes. It was pipelined behind a query of eight seconds, and so was dated when those had passed. Bytes are now dated when they are first read after their socket was found empty, and all that follows without a gap
keeps that date (server: `a_request_that_waits_behind_another_keeps_the_date_of_its_arrival`, which uses a type that the fix adds). With that, the same case got a 504 in a paused follower. The cost is that a keyed write which is pipelined behind
over half a minute of other requests may get a 504.

That refused an honest client, which kept 32 keyed writes in its pipeline. No read ever had to wait, so all its requests had the date of the first, and 5,327 got a 504 once keys had expired. A read that gets less than it has room for now also shows that
the socket is empty, and dates what comes after it (`a_pipeline_that_never_runs_dry_does_not_keep_the_date_of_its_first_request`). The socket is watched beneath TLS for that. The same client then got 40,295 204s and no 504, and the ten kinds of request in a paused follower
were still applied once.

The dating by short reads was then checked by reading, for idle connections, long bodies and what TLS buffers. No fault was found.

Found by: a developer, by reading (the fault below).

A client whose backlog never fitted in one read still kept its old date, and TLS reads only 4 KiB at a time. After a full read the socket is now asked how much it holds, once for each backlog. What follows that is dated by the look before,
if three looks in a row found at most 32 KiB (`a_pipeline_that_never_fits_in_one_read_does_not_keep_the_date_of_its_first_request`). A fuller socket may be holding its sender back, so its date stays
(`requests_that_may_have_waited_in_the_buffer_of_their_sender_keep_their_date`). That has [an entry of its own](pipeline-that-fills-its-socket.md).

Each of the four tests of pipelines was seen to fail with its own rule taken out: dating every read anew, ignoring short reads, ignoring the looks, and trusting a look at a full socket.

A small load was still applied twice if a proxy held its first sending for twelve minutes. The command had meanwhile succeeded at another node and exited with 0, and the late sending then removed an acknowledged write. The same

A developer who attacked the fix again found that a small load was still applied twice if a proxy held its first sending for twelve minutes. The command had meanwhile succeeded at another node and exited with 0, and the late sending then removed an acknowledged write. The same
could follow, by reading, from a loader whose machine is suspended between two sendings. The command now asks for the latest commit first, and names it in every sending (`hexad-sent-after`), so their age no longer depends on
when they arrive. That costs a small load one more round trip. With real processes, the late sending then got a 504 and the write stayed. Tests: cut_short: `every_sending_of_a_small_load_names_a_commit_from_before_the_first`, which fails
without that, and server: `a_small_load_is_as_old_as_its_first_sending`, which uses a function that the fix adds.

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
been paused or cut off for over half a minute, or has taken over 20 s to start. So does a keyed update that runs for over eleven minutes, which needs a raised
`query_time_max`. The log's entries, state and messages have changed, and the folder format with them.

**Test.** log: `a_request_that_outlives_the_key_of_its_first_sending_is_refused`; server: `what_is_read_soon_after_a_pause_counts_as_sent_before_it`. Both use calls that
the fix adds, so they could not be run without it. The reproduction script showed the bug on 3cbfda1, and now holds.

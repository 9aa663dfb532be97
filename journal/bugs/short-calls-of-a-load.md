# Short calls of a load take much memory that is not counted

Status: fixed

Found by: a developer hunting for breaches of the memory budget.

**How it showed.** On one node of 128 MiB:

- 200 uploads of a confined load's terms, each a head without a body, took the node from 5 to 48 MiB.
- An administrator's call for the terms of nine million ids, at one byte each, was decoded whole, which is 69 MiB.
- The root of an uploaded file was read and decoded whatever its length.
- An administrator could have every voter keep a load whose owner had a name of 500 KB, and every node keep any number of hubs for ever.

**Cause.** A call's memory is reserved by its length, and these calls grow far beyond it. In the first, each upload asked the log for its load's ids, which take 192 KiB for a whole
shard, and held them while it waited for its memory.

**Fix.** An upload lets go of the ids while it waits, and asks again. A node has the log's answers with counters under way for at most eight times the number of buckets, and one confined client
for two times. The same uploads now add 4 to 6 MiB. A call for terms may name 8,192 ids, as a call for ids may name that many terms. The root and the index pages of an uploaded file may be no longer than the longest
term, a fiftieth of the budget. An administrator may open a load and take its steps, but not send the records that only nodes make. Loads declare no hubs beyond 32,768; the replicas still find true ones.

**Cost.** A confined load asks the log twice more for each list of terms that it uploads. A call that finds no room for its counters in two seconds gets a 429, and the loader asks again.

**Tests.** memory: `uploads_that_wait_for_memory_do_not_hold_the_ids_of_their_load`, `a_call_for_the_terms_of_millions_of_ids_is_refused`, `a_file_with_a_huge_root_is_refused_unread` and
`an_administrator_cannot_have_the_log_keep_long_owners_or_any_number_of_hubs`. All four fail without the fix. The limits on counters and on index pages have no tests of their own.

**Attempts to break it.** A tester ran 100 loads, 20 to 40 at once, on paused and resumed nodes of 128 MiB. All committed with exact counts, and the peak was 72 MiB.

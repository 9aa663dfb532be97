# E4: Uploads that stall hold a node's memory for ever, and everybody else gets a 429

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

A client began 160 uploads and sent each a byte now and then. Each had reserved memory before its body came, nothing limited a client's share, and the timeout began again with every byte.

The calls and uploads of confined clients now pass two quotas (`crates/node/src/load/quotas.rs`). One token gets a quarter of the clients' pool and a third of the queries', or one request of up to half. All tokens together get a half and three quarters.
Administrators' uploads get three quarters of the clients' pool. Only so many requests may wait, for ten seconds, and the rest get a 429. An upload that falls behind 32 KiB a second by more than `http.patience` is ended.
A list of terms reserves for the longest term that it can hold, and no longer for a fiftieth of the budget.

Costs: a confined loader sends at most four lists at once to a node. A node of 128 MiB refuses a confined load with more than about 80 million new terms. A very slow link cannot upload.

Tests: `stalled_uploads_and_calls_leave_memory_for_other_clients` and `an_upload_that_trickles_is_ended` in `tests/tests/access/stalled_loads.rs`. The reproduction script exited with 1 before, and exits with 0 now.

**Attempts to break it.** Only the reproduction script was run again, on a later build and a busy machine. It held. Then 200 calls of a write token stalled before their bodies, on each of three paths, with announced lengths from one byte to 4 MB.
Every write and query beside them was served. An administrator's calls have no quota: 200 that stalled on `/load/log` got others a 429. Each such call ends with its timeout, after 5 to 15 s.

That is [fixed](stalled-calls-of-an-administrator.md).

# An administrator's load calls that stall get everybody else a 429

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** As a variant of [E4](e4-stalled-uploads.md). 200 calls to `/load/log` announced 3,000 bytes each and sent none. A query and an update beside them got a 429.

**Cause.** An administrator's call reserved all the memory for its answer, up to 32 times its length, before its body had come, and no quota limited that.

**Fix.** That memory is now reserved once the body is here. A body of under 16 KiB is part of its connection, as a query's is. Longer ones share 15% of the clients' pool and a third of the queries'.
The pieces of a call's body are also copied as they come, so that one which comes a byte at a time takes no more than its length.

**Cost.** Long calls that stall delay other administrators' long calls until they time out, after 5 to 15 s. Heartbeats do not wait for them.

**Test.** access: `an_administrators_stalled_calls_leave_memory_for_other_clients`, which gets a 429 without the fix.

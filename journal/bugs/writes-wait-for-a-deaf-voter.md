# All writes wait 2 s for a voter that does not hear the leader

Status: fixed

Found by: a developer, in the timed runs of the checker on real processes.

**How it showed.** On `1b3696b`, seeds 5005 and 1003 of the checker each had a `no-calls-in:zone` that stopped writes for 1.95 s, and reads for 0.97 and 0.34 s. That was taken for part of [I1](i1-fault-on-busy-cores.md), but it needs no busy cores.
Those histories were not kept. A run with little but that fault had two more such stops, of 1.56 and 1.74 s. There was no election, they began 2.6 and 1.3 s into the fault, and all nodes' writes stopped and went on together.
In simulation, one write took 2.05 s, which breaks the limit.

**Cause.** The leader [waits up to 2 s for a voter to hold more room](disks-fill-under-large-writes.md), unless that voter has been silent for a second. A voter that can call the leader but not be called is never silent: it keeps asking for votes.
It never gets the request for room either. So once the entries that it had missed filled the room that it last reported, every write waited.

**Fix.** A voter is waited for only if it has *answered* the leader within that second (`log/src/voter/room.rs`).

**Cost.** None was found. A voter that has only just fallen deaf or silent can still hold writes up for the rest of that second.

**Tests.** log: `writes_do_not_wait_for_the_room_of_a_voter_that_is_heard_but_hears_nothing`, which fails without the fix.
A draft was run on real processes. It also had [an earlier step-down of the leader](i1-fault-on-busy-cores.md#the-latest-runs), which was not kept. There, 13 more faults of `no-calls-in:zone` stopped writes for at most 1.19 s, elections included.
The fix changes nothing about elections, or about what is acknowledged.

**Attempts to break it.** On real processes, with a voter that could not be called, a tester's longest write took 2.02 to 2.05 s on 1b3696b, and 0.12 to 0.59 s with the fix.

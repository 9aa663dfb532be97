# A recovered voter that died as it heard of later writes was not told again

Status: fixed. What [no fix can help](recovered-voter-that-is-not-told.md) remains

Found by: a known issue, which the tester of the journal reproduced.

**How it showed.** A neighbour told the voter of writes that the recovery lacked. The voter was killed, started again, and answered without them beside that neighbour.

**Cause.** It replied before anything was on its disk, and the neighbour dropped its reminder on that reply.

**Fix.** Before it replies, a voter asks the other voters, and writes `contested.json` if they have taken no write. If that fails, it gives no standing, and so is told again.

**What is left.** A voter that reaches no majority within a quarter of a second cannot decide, and replies as before.
Old nodes that tell a voter directly do not wait for a stalled disk for ever.

**Cost.** That reply waits for a sync.

**Test.** replicas: `a_recovered_voter_that_dies_before_it_has_noted_later_writes_is_told_again`.

**An earlier race.** A stopping node once logged "cannot rename contested.json.tmp". That was seen before this fix, since which every write of the note holds one lock until it has ended, even if its caller is cancelled.

# A keyed write of over eleven minutes never committed

Status: fixed, from format 16 on

- **Found by** the tester of updates and keys.
- **How it showed.** With `query_time_max = 1h`, a keyed `PUT` that uploaded for 750 s got a 504, "its Idempotency-Key is forgotten", if other clients used keys meanwhile. A repeat would take as long.
- **Cause.** The key was looked up once, on arrival. The log takes a write only while it remembers every key and withdrawal since that look-up.
- **Fix.** Every 30 s the node asks the leader whether it would still take the key, by the very check that a write gets. A yes [counts as a newer look-up](../../crates/log/src/client/held_keys.rs), and is sent only once the commit that it names is committed.
  After a no, or a pause that outlasts the log's memory, the write keeps its old date and is turned away as before.
- **Not built.** Repeating the plain look-up. Its date is good for only 30 s, and it does not show a withdrawal of over ten minutes ago.
- **Tests.** log: the four `a_long_write_…` of `simulated/keys.rs`. One commits after half an hour. The others must not: after another sending, after a refusal, and after either was forgotten during a pause.
- **Cost.** A sleeping task for each keyed request, and a message every 30 s for a long one.
- **What remains,** by reading. A slow body still gets the 504 if its key was refused in the ten minutes before it, since the kept refusal is looked for only after the body.

# I4: overload is reported as an unreachable shard

Status: not reached

**How it shows.** With far too much work for the cores and no fault, a few queries get a 503 that no replica can be reached, among many 429s.

**Cause.** One way to it has been traced. When admission refuses a query, `Router::explain_refusal` turns the 429 into a 503 if all replicas of some shard are failing their pings, and starved nodes
answer pings late.

**What is left.** No fix has been tried. It must tell a late replica from a lost one, and still name a shard that is really lost.

**Test.** tests/known_bugs/I4-overload-is-no-outage.py, which is expected to fail. It showed 4 such answers in 2,495.

# J31: a cut answer counts as whole if the probe gets a 429 (open)

- **Found by** the independent test of [the fix for `SILENT`](silent-service-at-its-cap.md).
- **Shows** as a `DELETE … FILTER NOT EXISTS { SERVICE … }` that removes 100 rows in place of 2. The endpoint cuts at 100, and allows one request a minute.
- **Cause.** An endpoint that fails on [the probe](J31-source-that-cuts-its-answer.md) is believed.
- **Weighed, and not built.** If that 429 failed the query, such an endpoint could never give two solutions. To fail only updates that delete, the shards must tell the coordinator of an untested answer, which is new between nodes. That is left to try.
- **Test.** `J31-probe-gets-a-429.py`, which is expected to fail.

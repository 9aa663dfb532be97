# J82: the documents disagreed with each other and with the product

Status: fixed in the documents. The promises that are marked **Limit** stay broken

Found by: the reviews that listed the bugs and the promises of 1e4bca27.

**Cause.** The manual was shortened, and rules changed, without every page that states them being read again.

| what | change |
| --- | --- |
| Dropped promises | Three are back: files that are removed under a running node, the end of a query at `query_time_max`, and the 429 for a spool on a full disk. |
| Contradictions | The pages now agree on what a 503 means, `format` in a write, an update's size, upgrades with two zones, how long a `DROP` is remembered, a write's wait on busy cores, and recovery from one zone. |
| Missing marks | P3, P19, P35, P39, P49, P50, P52, P54, P56, P68, P122, P160, P222, P260, P297 and P307 are marked **Limit**. No promise's words changed. The bugs of P20, P92, P104 and P106 are fixed. |
| J1 under "Fixed" | That is another bug with the same id, as the journal's index now says. |

**What is left.** J66 has only a script. The list of promises has not got its sources and verdicts back. Where the product is weaker than its requirements, the documents only say so.

**Test.** None: the pages were compared with the code by reading.

# F5: using-graph-uri is copied into every operation

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** 1,500 operations and 5,000 graphs took a node of 128 MiB to 311 MiB.

**Cause.** The protocol's dataset was cloned for each operation after the parser had finished reserving.

**Fix.** The operations share one dataset. Beside it, requests that had been let in could each grow to 512 KiB without asking,
which a full line of them multiplied. That is now refused (429) once the pool holds twice its limit.

**Cost.** None for the dataset.

**Test.** memory: `the_graphs_of_the_protocol_are_not_copied_for_every_operation`, which fails on 3cbfda1; server:
`short_updates_that_all_grow_as_they_are_parsed_cannot_overfill_the_pool_without_limit`. `F5-using-graph-uri.py` exited with 1
before, and with 0 now.

**Attempts to break it.** An IRI of 100 KB was multiplied by 3,000 to 5,000 as a prefix, a base, a shared subject, a `WITH` and a
`GRAPH`, by six clients at once. All got a 422 or a 429, and the peak was 91 MiB of 128.

Nineteen other large updates, with thousands of operations, bases, prefixes, graphs or template triples, were each sent by one client and by eight. The peak was 94 MiB of 128.

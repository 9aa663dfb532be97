# V2: a long `PUT` aborted its own load

**Found by** the tester of the write paths. Three long `PUT`s waited for a hub. One committed, and the others got a 503 which said that the log had heard nothing of them.

**Cause.** After any answer to wait, a large write took a copy of its record to be astray, and aborted its load at the next conflict to settle that. The request then tried again with the load that it had ended.

**Fix.** [The log's answers are final now](V1-late-copy-of-a-record.md), so the load is aborted only after a timeout. Before format 16, an answer to wait beside a stray copy is a timeout too.

**Test.** `long_documents_that_have_waited_for_a_hub_outlast_their_conflicts`.

**Cost.** None from format 16 on.

# H8: a `LOAD` that was reading its document was not listed, and could not be cancelled

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** While a `LOAD` read from a slow server, `/admin/cluster` listed no request.

**Cause.** Only the last step of a write ran under `Job::supervise`.

**Fix.** An update is supervised from the moment that its text has arrived, and a write to `/store` from its head on: the body, parsing, documents and contexts. A query
is still listed only once it is parsed, which waits for nobody. A cancelled write gets a 504, as before.

**Cost.** Writes that are refused while they are parsed now count in the metrics of updates.

**Test.** load_operation: `a_write_that_waits_for_a_document_is_listed_and_can_be_cancelled`, which fails on 3cbfda1. The reproduction script showed the bug on 3cbfda1, and now holds.

**Attempts to break it.** By reading only: the body, the parsing, documents and contexts of a write are all supervised. No fault was found.
A `PUT` and a `POST` to `/store` whose bodies had stopped were listed, got a 504 when cancelled, and changed nothing. An update whose own text is still arriving is not listed.

A `LOAD SILENT`, alone or between two inserts, was cancelled through another node. It got a 504, closed its source and changed nothing.

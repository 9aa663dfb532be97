# A streamed `GET /store` gave an empty 200 for a graph that had just gone

Status: fixed

Found by: reading the handler.

**Cause.** A stream cannot count its triples before its status, so the handler first asked whether the graph exists. That question and the stream each confirmed a snapshot of their own.

**Fix.** Both read one snapshot, which also saves a round to the voters.

**Test.** graph_store: `a_streamed_graph_that_comes_and_goes_is_whole_or_not_found`. It fails on 6b40646 within 200 pairs of `PUT` and `DELETE`.

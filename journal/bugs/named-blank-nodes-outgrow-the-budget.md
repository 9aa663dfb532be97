# A `SERVICE` join on a tag got a 422 for what its `[]` matched

- **Found by** the independent test of [the fix that names a pattern's blank nodes](blank-node-in-a-service-pattern.md).
- **How it showed.** A join on `"a"@en-GB` with `{ ?s :label ?l; :sequence [] }` got a 422, although the query uses no sequence.
- **Cause.** Those values got ids, and so were kept until the query's end. And one solution can be too long to read.
- **Fix.** Solutions are told apart by a hash of their text, and only the query's own variables get ids. If the answer still has no room, the endpoint is asked again, for an `MD5` in place of each such literal. If it cannot, the 422 stands, also under `SILENT`.
- **Not chosen.** Asking for hashes at once saves traffic, but makes every such join depend on more of the endpoint's functions.
- **Test.** `federation::respelled_terms::what_a_blank_node_of_the_pattern_matches_need_not_fit_in_memory_or_on_disk`.
- **Cost.** Values that fit are still fetched. One that does not costs a second request.

# X21, X22: an update committed without a part of its release

- **Found by** the independent test of the guards.
- **Showed** as a 204 for `DELETE WHERE; LOAD part; LOAD SILENT missing`, and for `COPY part; ADD typo`. An empty `using-graph-uri` turned a `DELETE` on the default graph.
- **Cause.** The guard asked whether the graph was empty by now, and only a written `CLEAR` or `DROP` made an `ADD` strict. Empty parameters were left out.
- **Fix.** A graph counts as emptied if none of its earlier triples is left, without the update's inserts. `COPY`, `MOVE` and `DELETE` templates make an `ADD` strict too. An update's empty dataset parameter is refused.
- **Tests.** New cases in `emptied_by_accident.rs`, and `a_graph_is_not_removed_after_a_mistyped_copy_of_it`.
- **Changed tests.** `COPY; ADD SILENT missing` now expects a 400, as does one `MOVE SILENT` onto triples that is written twice in a request; one `ADD` beside `MOVE`s in `writes/main.rs` became `ADD SILENT`, and the differential model's `fails_to_refill` follows the new rule.
- **Cost.** An optional part needs a request of its own.

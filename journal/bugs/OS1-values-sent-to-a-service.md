# OS1, OS2: values that were sent to a `SERVICE` changed its answer

- **Found by** the independent test against the outside world, at a real Virtuoso, and without a script at rdflib. The project had listed the risk as KN135.
- **How it showed.** A join through `a/:subClassOf*` gave 1 row of 33, and a delete built on it removed what it should have kept. A join on a date gave the whole product if the pattern had a `BIND`. At rdflib, joins with a `UNION` had too few rows.
- **Cause.** Values went to every form for which the standard allows it. A solution that lacked a variable joined with any value of it.
- **Fix.** [Only the forms that pass a random test at real stores](../forms-sent-to-a-service.md) are sent values, and that entry has what failed and the cost. A solution that lacks a variable of the join is an error. An IRI that begins with `nodeID://`, which failed the whole request, is not sent.
- **Tests.** `tests/endpoints/run.sh`, the step `endpoints` of CI. federation: `a_solution_that_lacks_a_variable_of_the_join_is_an_error`.

## Relatives

| how it showed | fix | test in `federation` |
| --- | --- | --- |
| I27v: `SILENT` hid a 503 with `Retry-After`, and gave an empty row. | It is treated as a 429 with that header is. | `a_503_that_names_a_time_is_waited_for_and_not_hidden` |
| KN159: an update stored U+FFFD in the place of bytes that were no character. | The readers say whether they have replaced anything, and an update then fails. | `an_update_stores_no_text_whose_bytes_were_no_character` |
| An update stored the endpoint's labels of blank nodes, which often count its nodes. | They are hashed with a key that is thrown away. | `an_update_does_not_store_the_endpoints_label_of_a_blank_node` |

For the last two, the node that calls must know that an update asks. A new field of the call would need a new format, so the update asks for a column that no solution has. A node of 0.3.0 takes it for a variable, and behaves as before.

To refuse every inserted U+FFFD would have been simpler, but public data has that character. To mark repaired text would have changed what queries see.
**Cost:** such an update fails even if it would have left the damaged row out, unless it does so inside the `SERVICE`.

A second independent test found that a lone path with `+` got no values if a filter read an optional variable, so Virtuoso refused what 14e1b461 answered (LA4). Such a path now gets them, and `fixed/LA4-*.py` shows it.

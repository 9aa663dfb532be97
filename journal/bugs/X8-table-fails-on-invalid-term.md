# X8. `hexad query` showed no table if one term was invalid

- **Found by** the tester of the clients.
- **How it showed.** `@zh-classical` from a `SERVICE` gave exit 1 and no row.
- **Cause.** The table was read with a parser that validates terms.
- **Fix.** It reads the node's JSON as it is.
- **Test.** `a_table_shows_invalid_terms` in client/rows.rs.
- **Cost.** None.

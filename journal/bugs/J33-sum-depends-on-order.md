# J33. A sum of doubles depended on the order of the rows

- **Found by** a reader of the manual, and reproduced by a tester.
- **How it showed.** One query at one snapshot gave 5.4e9 or 6.4e9 for 1000. `1e308, 1e308, -1e308` gave `INF` or `1e308`.
- **Cause.** The sum was kept in two doubles, which can round and overflow.
- **Fix.** It is one long integer of units of 2^-1074, rounded at the end. The state travels between nodes, so it belongs to two new aggregates, which the planner chooses from format 16 on. A fixed array would have taken over 270 bytes for each group, so only the digits in use are kept.
- **Test.** `a_sum_of_doubles_is_exact_in_whatever_order_its_rows_meet` in tests/tests/counts.rs, and a comparison with decimal arithmetic in exact_sum.rs.
- **Cost.** An allocation of 48 to 544 bytes for each group that has a double. The time was not measured. Until `hexad cluster upgrade`, sums are as before.

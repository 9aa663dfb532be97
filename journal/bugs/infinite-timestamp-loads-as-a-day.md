# An infinite timestamp loaded as a day in 2262

- **Found by** a lead of the tests of tables.
- **How it showed.** DuckDB writes infinity as the greatest number of the column's unit. In nanoseconds that is a valid moment, and it was stored.
- **Fix.** The greatest value and the two least are refused, with their row and column, as they already were in the other units.
- **Cost.** pandas' `Timestamp.max` and `Timestamp.min` are refused too. They stand for the same thing.
- **Test.** `fixed/infinite-timestamp.py`.

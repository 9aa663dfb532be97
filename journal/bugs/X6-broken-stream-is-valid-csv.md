# X6. A stream that failed could end as valid CSV

- **Found by** the tester of the clients.
- **How it showed.** A strict reader took 738 of 1,000,000 rows for a whole file.
- **Cause.** A chunk may end within a cell, and the invalid line became a part of it.
- **Fix.** The body follows where its text has stopped, and closes the cell and the line first. Ending chunks only between rows would have made them as large as a row.
- **Test.** `csv_that_is_cut_anywhere_ends_in_a_string_that_is_never_closed` in streaming.rs.
- **Cost.** One more pass over streamed CSV.

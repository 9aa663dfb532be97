# J22: the first page of a short answer does not fit if it has few subjects (open)

- **Found by** the independent test of clients.
- **Shows** on six nodes as 41 to 45 of 992 rows on no page, with 20 studies and pages of 100. A `UNION` without a common subject does the same.
- **Cause,** by reading. `of_first_leads` begins with as many subjects as the page has rows, and gives up if there are fewer. `first_rows` then takes any rows, even if only a step of the join was cut.
- **No fix was tried.** Going on with fewer subjects should mend the first case. It changes the cost of every such `LIMIT`, which must be measured.
- **Test.** `J22-first-page-of-few-subjects.py`, which is expected to fail.

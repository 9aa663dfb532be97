# Q3: `COUNT(DISTINCT *)` counted a search's hidden variables

- **Found by** the independent test of answers.
- **How it showed.** It gave 5 where `SELECT DISTINCT *` had 2 rows.
- **Cause.** The literal and the predicate that the parser makes up were in scope.
- **Fix.** They are left out.
- **Test.** `search::every_spelling_works_and_a_malformed_one_is_refused`.
- **Cost, and what remains.** None.

# W8. A table that was drawn unseen stayed blank

- **Found by** the tester of the workbench.
- **How it showed.** Its cells were 0 px wide after a visit to another page.
- **Cause.** YASGUI measures the columns once, and a hidden page has no width.
- **Fix.** Such a table is drawn again when it gets a width.
- **Test.** `anAnswerThatCameUnseenIsShown` in tests/clients/workbench_answers.cjs.
- **Cost.** None.

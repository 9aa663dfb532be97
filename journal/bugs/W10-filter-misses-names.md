# W10. The filter missed labels and prefixed names

- **Found by** the tester of the workbench.
- **How it showed.** "No matching records" for a text that the table showed.
- **Cause.** It searched only the values.
- **Fix.** Short and long answers share the filter in names.js. A short answer first fetches all its labels. A long one knows only those that have been shown, since two million rows would take thousands of queries.
- **Test.** `theFilterFindsWhatIsShown` in tests/clients/workbench_answers.cjs.
- **Cost.** A query for each 500 IRIs, when a short answer is first filtered.

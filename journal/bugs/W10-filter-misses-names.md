# W10. The filter missed labels and prefixed names

- **Found by** the tester of the workbench.
- **How it showed.** "No matching records" for a text that the table showed.
- **Cause.** It searched only the values.
- **Fix.** Short and long answers share the filter in names.js. A short answer first fetches all its labels. A long one fetches them in the background, says so meanwhile or if that fails, and then filters again. Seeking the words among all labels would instead scan the store for each key that is typed.
- **Test.** `theFilterFindsWhatIsShown` and `theFilterFindsALabelThatWasNeverShown` in tests/clients/workbench_answers.cjs.
- **Cost.** A query for each 500 IRIs, when a short answer is first filtered. A long one sends one for each 1,000, one at a time.

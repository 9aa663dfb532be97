# W5. Another update displaced the key of one in doubt

- **Found by** the tester of the workbench.
- **How it showed.** An update whose answer was lost was applied twice, if another ran before its repeat.
- **Cause.** A tab remembered only its last update.
- **Fix.** It remembers every update in doubt, by its text.
- **Test.** `anUpdateInDoubtOutlastsAnother` in tests/clients/workbench_answers.cjs.
- **Cost.** None.

# W14. Three small faults of the editor and the download

- **Found by** the tester of the workbench.
- **How it showed.** A filtered table's download had all rows without a word; a stored prefix hid a later error's mark; Plan without a tab threw.
- **Cause.** The editor stops checking at a prefix that it does not know. The other cases were not thought of.
- **Fix.** The editor starts from the stored prefixes, the download says what it holds, and Plan needs a tab.
- **Test.** `theEditorKnowsStoredPrefixes`, `theFilterFindsWhatIsShown` in tests/clients/workbench_answers.cjs.
- **Cost.** None.

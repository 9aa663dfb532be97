# W4. A reload forgot an update in doubt (also the first half of J27)

- **Found by** the tester of the workbench.
- **How it showed.** After a reload there was no warning, and running the update again inserted its blank node twice.
- **Cause.** The idempotency key was only in the page's memory.
- **Fix.** keys.js notes the key in the browser's storage before it sends, until the outcome is known, and the tab warns after a reload. After ten minutes, or with another token, the node would not know the key, so the first such run only warns.
- **Test.** `anUpdateInDoubtOutlastsAReload`, `aRepeatThatComesTooLateIsHeldBack` in tests/clients/workbench_answers.cjs.
- **Cost.** The same text from another window counts as a repeat while the first is in doubt, and the page says so. If the browser's storage is full, only the tab knows the key.

# W2: a double click applied an update twice

Status: fixed

Found by: the review of bca937f that drew up the list of bugs.

**Cause.** Each press of Run drew a new idempotency key.

**Fix.** One request at a time is not enough, because an update commits in less time than lies between two clicks. So:

- The second click of a double click, and the repeats of a held key, are ignored. The browser says which they are.
- While a tab's update is under way, Run and Analyze do nothing in it.
- The same text keeps its key if it is run within half a second, or while its outcome is unknown. The page then says that the run was a repeat.

Keeping the key for as long as the text is unchanged would be simpler, but a counter that is raised twice on purpose would be raised once.

**Test.** `tests/clients/workbench.cjs` tries a quick and a slow double click, two key presses and a held key, and then a deliberate second run.

**Attempts to break it.** The double clicks and held keys of the test were run again in Chromium on six processes, and the code was read for relatives. Nothing was found. A page that is reloaded forgets the key of an update in doubt.

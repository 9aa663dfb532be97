# J1: the workbench test failed now and then

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** About one run in seven of tests/clients/workbench.cjs did not complete a name.

**Cause.** It pressed Tab as soon as a hint was visible, which is before the editor has bound the key.

**Fix.** The test waits two animation frames first. It checks all that it did.

**Cost.** None.

**Test.** tests/clients/workbench.cjs itself.

**Independent check of the changed tests.** The change adds a wait before Tab, and removes no assertion.

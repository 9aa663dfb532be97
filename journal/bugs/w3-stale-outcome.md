# W3: the workbench showed another request's outcome

Status: fixed

Found by: the review of bca937f that drew up the list of bugs.

**How it showed.** After Stop, "Committed." stayed on the screen from the update before. The commit's number was that of whichever tab had been answered last.

**Fix.** Each tab keeps its latest request, and the number is drawn from the selected tab's. A run replaces the old outcome at once. A stopped update says that it may have been committed, and keeps its key, so that running it again settles the matter.

**Test.** `tests/clients/workbench.cjs` stops an update before and after the node has it, and answers one tab while another is selected.

**Attempts to break it.** The test's cases were run again in Chromium on six processes, and the code was read for relatives. Nothing was found.

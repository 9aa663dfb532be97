# E11: The workbench puts data from the store into the page as HTML

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

YASGUI's table pastes an IRI between the single quotes of `href='…'`, so a writer could add a `style` that covers the page with a link. Its search box also parsed literals as HTML. Its sanitiser keeps styles and images.

`crates/server/workbench/cells.js` now draws every cell, datatypes included, from text nodes, and gives the search box and the sorting escaped text. Only `http`, `https`, `ftp` and `mailto` IRIs become links. It costs nothing.

Test: `tests/clients/workbench.cjs` shows such an IRI, datatype and literal in a real browser, checks the links' attributes, and fails on any violation of the page's policy. It fails on the old build and passes now. It is not part of `cargo test`,
since it needs a browser. The bug has no reproduction script.

**Attempts to break it.** Markup was stored in subjects, predicates, classes, datatypes, and in plain, tagged, escaped and very long literals. In Chromium it was shown by `SELECT`, `CONSTRUCT` and `DESCRIBE`, sorted, searched,
in the compact and the raw view, in error messages and in a plan, and after a reload. None became an element or an attribute, and nothing was fetched.

Markup was also put into a link's query and tab title, a syntax error's tooltip, the completions, the examples, a prefix, and a running request on the Cluster page. None became an element. Answers that are opened in the browser are downloaded, and refusals are JSON.

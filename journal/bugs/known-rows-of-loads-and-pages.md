# The known rows on loads, dumps, searches and pages

Each row was known at 14e1b461. It is fixed, or this says why it breaks no promise, or why no fix is possible.

| row | verdict | why |
| --- | --- | --- |
| KN16 | fixed | A dump after an accidental delete replaced the last good one unless it was wholly empty. Now the old one is kept if the new one has less than half its quads. Keeping it after any delete would leave a file every night, with data that was meant to go. The test is `a_dump_keeps_one_of_which_most_has_been_deleted`. |
| KN9, KN12, KN36 | no fix possible | A file that ends between two statements or within its last cell, a row of totals, and an error page that is valid RDF/XML are, byte for byte, inputs that another user means. Any rule that refuses one refuses the other. A missing last line break is no sign, since many programs write none. |
| KN17 | breaks no promise | A killed dump leaves both files whole, one under another name. |
| KN20 | breaks no promise | JSON-LD defines a document's triples, and a key without a meaning gives none. hexad stores exactly those triples, and names the keys. Shapes are another matter, since they would then pass bad data, and are refused. |
| KN26 | no fix possible | A browser keeps each address's storage apart, and the server sees two equal requests with different keys, which is also how an update is repeated on purpose. A key made from the text would turn that into a silent loss. |
| KN37 | no fix found | `GENE:abc` and `NADH:ubiquinone` have one form, and the manual promises to find the second. It stays a known issue. |
| KN38 | not begun | Word files do not say which version cut their words. |
| KN39, KN40 | no fix possible | Until the upgrade, a node of the earlier version may compute any part of a query. Pages across a write are of two snapshots, and `at=` is how a client asks for one. |
| KN41 | breaks no promise | hexad follows the specification where the two processors do not. |
| KN51 | not reproduced | Rows that differ only in new blank nodes could show their order of evaluation only through their labels, which [no longer tell it](AC15-labels-count-hidden-nodes.md). |
| KN62 | breaks no promise | RFC 3986 makes a file's URL its base, and `--base` sets another. |

# The known rows on loads, dumps, searches and pages

Each row was known at 14e1b461. It is fixed, or this says why it breaks no promise, why no fix is possible, or what is left.
An independent tester then tried to refute each argument, by reading. The rows that say "not begun" after a first verdict are those that fell.

| row | verdict | why |
| --- | --- | --- |
| KN16 | partly fixed | A dump after an accidental delete replaced the last good one unless it was wholly empty. Now the old one is kept if the new one has less than half its quads. Keeping it after any delete would leave a file every night, with data that was meant to go. So a loss of up to half still replaces the dump. The test is `a_dump_keeps_one_of_which_most_has_been_deleted`. |
| KN12, and the error page of KN36 | no fix possible | A file that ends within its last cell, a row of totals, and an error page that is valid RDF/XML are, byte for byte, inputs that another user means. Any rule that refuses one refuses the other. A missing last line break is no sign, since many programs write none. |
| KN9 | not begun | The first verdict was that no fix is possible, since a cut between two statements cannot be seen. But `PUT` and `LOAD` could have the check of size that `hexad load --replace` has. |
| KN36, for `--lenient` | not begun | The first verdict did not argue this half. [An earlier entry](J32-bad-input-is-stored.md) holds that such a line is also a cut one among sound ones, and nobody has checked that. |
| KN17 | breaks no promise | A killed dump leaves both files whole, one under another name. |
| KN20 | breaks no promise | JSON-LD defines a document's triples, and a key without a meaning gives none. hexad stores exactly those triples, and names the keys. Shapes are another matter, since they would then pass bad data, and are refused. |
| KN26 | no fix possible | A browser keeps each address's storage apart, and the server sees two equal requests with different keys, which is also how an update is repeated on purpose. A key made from the text would turn that into a silent loss. |
| KN37 | no fix found | `GENE:abc` and `NADH:ubiquinone` have one form, and the manual promises to find the second. It stays a known issue. |
| KN38 | not begun | Word files do not say which version cut their words. |
| KN39, and KN40 across an upgrade | not begun | The first verdict was that no fix is possible, since a node of the earlier version may compute any part of a query. But a new node that takes the query knows the format, and could refuse or warn. |
| KN40 across a write | no fix possible | Pages across a write are of two snapshots, and `at=` is how a client asks for one. |
| KN41 | not begun | The first verdict was that it breaks no promise, since hexad follows the specification where the two processors do not. But it departs from it for `@propagate` in an array, and by keeping all digits of a number. |
| KN51 | not reproduced | Rows that differ only in new blank nodes could show their order of evaluation only through their labels, which [no longer tell it](AC15-labels-count-hidden-nodes.md). |
| KN62 | breaks no promise | RFC 3986 makes a file's URL its base, and `--base` sets another. |

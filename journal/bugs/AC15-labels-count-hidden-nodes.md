# AC15: the labels of blank nodes counted those in hidden graphs

**Found by** the independent test of access.

**How it showed.** A TriG document filled a public and a hidden graph. The gaps between the public labels were each donor's number of hidden diagnoses.

**Cause.** A label was a random prefix and then a counter, or the document's own label, which is often a counter too. Documents, updates and mappings each made theirs. `BNODE()` and `UUID()` hashed a counter with a hash that can be undone.

**Fix.** All of them use `BlankLabels`: SipHash-2-4 with 128 bits, whose key is drawn for the document or request and kept nowhere.

Stored labels stay as they are, since answers at tagged snapshots must not change. The manual has an update that renews them. Giving limited tokens other labels was the alternative. It would have had to reach sorting, hashing and every format of answers, and labels are stored again by updates.

The first form of that update cut graphs with blank names loose from what was said of them, as the independent test of this fix found (LD1). It now renews those names too.

**Cost.** The labels of one document no longer share a prefix, so a blank node takes about 30 bytes more in the dictionary. A label no longer shows what the document called the node.

**Tests.** `tests/tests/access/blank_labels.rs`, which also runs the manual's update.

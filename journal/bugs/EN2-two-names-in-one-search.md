# EN2, CL5: a search missed texts that each of its names finds

**Found by** the independent tests of the engine and of clients.

**How they showed.** `IL6 BRCA1` missed "IL-6 regulates BRCA1" (EN2). Katakana in double quotes was not found inside a compound, although it was without them (CL5).

**Causes.** Each respelling was applied to all names at once. A phrase wanted its first and last words whole.

**Fix.** The index is asked for each spelling of the first name, and a text is then tried with the combinations whose names it has (`text/src/names/mixed.rs`). Listing the product was the alternative. It doubles with each name, so it would have needed a bound beyond which rows are missed.
A phrase may begin or end within a run of katakana. Both need format 18, since the nodes must agree on which branch a text belongs to.

**Cost.** A search with several such names has two or three more branches, so a `VALUES` takes about 290 of those in place of 409 (CL4, which stays open).

**Test.** `names_are_found_as_they_are_typed_and_the_best_comes_first`.

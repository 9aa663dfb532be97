# A search after another predicate of its list found nothing

- **Found by** the independent test of clients.
- **How it showed.** `(?s ?c) :k ?k ; text:query "x"` gave no rows, and the reverse order a 400.
- **Cause.** The list was taken for the search's results only if `text:query` came right after it. Otherwise the search's subject was the head of a stored collection.
- **Fix.** Both orders get a 400. The list is no node, so `:k` has no subject. Write `(?s ?c) text:query "x" . ?s :k ?k`.
- **Test.** `tests/known_bugs/fixed/search-after-a-lists-predicate.py`.
- **Cost.** A search in the strings of a collection's head must spell out `rdf:first` and `rdf:rest`.

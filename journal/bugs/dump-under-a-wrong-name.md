# A dump did not load under its own name

- **Found by** the independent test of the operator's tools.
- **Showed** as exit 0 for `hexad dump x.ttl`, whose named graphs are not Turtle. `x.nq.xz` got plain text.
- **Cause.** The name chose only between gzip, zstd and no compression.
- **Fix.** A name of RDF/XML, JSON-LD, xz or bzip2 is refused at once. One of N-Triples, Turtle or TriG is refused if the snapshot has a named graph, and otherwise goes on working.
- **Test.** `a_dump_takes_no_name_under_which_it_would_not_load`.
- **Cost.** The second refusal comes only when all has been read.

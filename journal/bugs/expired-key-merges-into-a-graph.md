# A `POST /store` with an expired key merged into an existing graph

- **Found by** the tester of clients.
- **Showed** as a 201 with the earlier `Location`, whose graph then had its blank nodes twice.
- **Cause.** The name came from the key and the document, and was taken to be new.
- **Fix.** A name that is in use, or that the token cannot look at, gives way to a random one. `Location` is read from the commit's note, so a repeat gets the same.
- **Not chosen.** A 204, which is true but still merges; a refusal, which fails a job that names its keys by a file's hash.
- **Test.** `a_post_whose_key_is_forgotten_makes_a_new_graph_and_its_repeat_names_that`.
- **Cost.** One `ASK` and one read of the list of commits, for each keyed `POST` that names no graph.

# A test read a node's folder before the node had stopped

- **Found by** a run of `deleted_text_is_in_no_file_afterwards_and_all_else_is_as_it_was` on busy cores, once.
- **Showed** as `NotFound` for a file that had just been listed.
- **Cause,** by reading. `Cluster::pause` returned once it had sent the signal, and a thread could still finish a rename or a removal.
- **Fix.** It waits until every thread has stopped. The failure was not reproduced on demand.
- **Cost.** None in the product.

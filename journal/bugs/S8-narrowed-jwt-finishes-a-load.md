# S8: a JWT emptied a graph that it might no longer write

**Found by** the tester of access. A load was opened with one JWT, and cleared and committed with a narrower one of the same `sub`, which named another graph in `Hexad-Graph`.

**Cause.** The server checked the header's graph against the rights, and the node the load's owner. Nothing compared the two graphs.

**Fix.** Each step and upload looks the header's graph up, and gets a 403 unless it is the load's.

**Test.** `a_narrower_jwt_cannot_go_on_with_a_load_of_its_subject`.

**Cost.** One look-up of a term for each of those calls.

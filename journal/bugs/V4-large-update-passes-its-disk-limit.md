# V4: a large update took twice its limit of disk

**Found by** the tester of the write paths: with a limit of 16 MiB, a `PUT` took 34.

**Cause.** Only the lists were counted, and neither the sorts' runs nor the staged files.

**Fix.** All go through one handle of the disk, which has a quota. That is also at most the room that was free, less 256 MiB. Staged files cannot go once they are fetched, since a replica that moves asks again.

**Test.** `all_files_of_a_large_update_count_for_its_limit`.

**Cost.** The same setting takes under half as many triples.

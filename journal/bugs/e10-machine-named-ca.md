# E10: Making certificates for a machine named `ca` destroys the authority

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

A machine's files and the authority's share a folder and a way of naming, so `hexad certificates ca` wrote over `ca.key` and `ca.pem`.

A first name that is `ca` in any case, is empty or holds a slash is now refused before anything is written, by `hexad certificates`, by `hexad cluster up` and by a node that loads its files.
Keys are put in place by renaming, and the authority's only if there is none. Such a machine must go by its address or its full name; `ca` may still be a further name.

Test: `no_machines_name_overwrites_the_authority` in `tests/tests/access/launcher.rs`. The reproduction script exited with 1 before, and exits with 0 now.

**Attempts to break it.** The names `CA`, `./ca`, `../x`, `ca,127.0.0.1` and the empty one were refused. `ca.` and `ca.key` were
taken. The authority's files never changed.

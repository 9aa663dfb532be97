# A deleted built-in prefix returned after a restore

Status: fixed

**Cause.** A backup listed only the prefixes that a new cluster lacks, and not those that only a new cluster has.

**Fix.** It lists a deleted one with no IRI, and the restore deletes it, unless an administrator of the new cluster has set it to something else. Earlier manifests read as before.

**Test.** `a_built_in_prefix_that_was_deleted_stays_so_unless_the_new_cluster_has_set_it` in tests/tests/backup/files.rs.

# H5: a cluster that had left its first zone could wait for itself after a restart

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** One node in zone a grew by one in zone b, and was retired over HTTP, so the file still listed it. After a restart each waited for the other for ever.

**Cause.** Each needed a witness in the other zone, and only a node that had got past the same wait counted as one.

**Fix.** The wait of [B3](b3-old-disks-of-former-voters.md) replaces it. A node that is waiting answers too, and the layout records who has been retired, so the retired founder need not run at all.

**Cost.** None beyond B3's.

**Test.** replicas: `a_cluster_that_has_left_its_first_zone_starts_with_or_without_the_retired_founder`. The reproduction script showed the bug before, and holds now.

**Attempts to break it.** By reading only: a node that waits or is empty answers the question, so no two can wait for each other. The waits that were tried under [B3](b3-old-disks-of-former-voters.md) ended once every node ran.
On real nodes, the founder was retired, a new node was started, and all were stopped at once. The cluster was ready 5 s after its next start.

Three founders were retired over HTTP, with their zones, and all nodes were killed. The new ones served within a second, in either order of starting. But a plain `hexad cluster up` waited out its `--wait` and failed,
since the file still listed the founders, and a retired node whose zone has gone is never ready. An interrupted `retire`, or one that ends with [a 409](h2-retire-never-ends.md), leads there too.
`/ready` now says when a node is `retired`. `up` does not wait for such a node or count it, and names the command that takes it out of the file (membership: `up_does_not_wait_for_a_node_that_was_retired_over_http`, which fails without that).

By reading, a node that is still joining cannot be taken for a retired one: it says so only once it has been listed, or has found in a confirmed layout that it no longer is.

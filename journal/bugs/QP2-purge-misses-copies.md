# QP2, AC1, AC13: A purge left deleted triples in star files and in spooled answers

**Found by** the independent tests of dispatch and of access.

**How it showed.** Two patients had one diagnosis, and one's was deleted and purged. A star file on that patient's shard still had its text. And a slow download kept 25 MB of erased text in an unlinked file, and went on serving it after `hexad purge` had returned.

**Cause.** Each cache and derived file had its own test for a purge. That of star files asked for the last erasure of a term, and this purge erased none. Spools had no test.

**Fix.** A `Vintage` says whether something holds ids or triples, and as of which commit, and `Purge::outdates` is the one test. The two caches of ids, the ontologies, star files and requests use it.
A purge waits for every request that began before it, which covers spills on the entry node too. Once its terms are erased, it cuts off those that wait for their clients, since a client could otherwise hold it up for ever.
A request is stamped when it arrives, and not when it opens a spool: a report is spooled long after its snapshot was chosen.

**What failed.** The first fix lost the stamp of an answer with `stream=true`, which marks its connection as busy a second time. The second test of disks found 32 MB of erased text in such a query's spill.

**Cost.** A download that began before a purge and outlasts it falls short of its `Content-Length`, whatever it holds. A purge may wait for a long query's timeout.
Other nodes remove a query's spills when they hear that it has ended, or at its deadline if its entry node has died. The purge does not wait for that.

**Tests.** Those in `tests/tests/history/purged_links.rs` fail on 14e1b461. The first decodes every file of every node, and fails on a kind of file that it does not know.

# `hexad audit` called a list with gaps complete (AC4, DK2, OP2, KN55, OP3, AC18)

**Found by** the independent tests of access, of disks and of the operator's tools. The time without the setting was known.

**How it showed.** With 4 KiB zeroed, the list had 21 of 40 reads and exit status 0. So it was with a changed bit in the key, after a recovery was undone, after a start on an old folder, and after a time without `http.audit_keep`.

**Cause.** A line that did not parse was skipped, and the list was taken to be complete from a node's first file on.

**Fix.** The list is complete only where something shows it. Lines have numbers and checksums, each file names the end of the one before, and the voters know of each start. A node that has an `audit/` and no setting leaves a mark there.
One type, `AuditSurvey`, finds the gaps from the pages of both copies. The command exits with 1 if records are known to be missing, and warns if they may be. See [the design](../audit-kept-like-data.md).

Two small ones: a folder that has only `audit/` counts as empty, so the kept records can go onto a new disk (OP3), and `--query` posts its text (AC18).

**The rest of KN55.** A crash still loses up to a minute's counts of requests that were turned away. Those reached no data, and the manual's promise is of that.
`POST /admin/init` goes to a node that has no cluster and no data yet. The founding is the first entry of the log.

**Tests.** `tests/tests/audit/gaps.rs` and `a_new_disk_may_have_the_old_ones_audit`, each of which fails on 14e1b461, and `crates/server/src/audit/simulation.rs`.

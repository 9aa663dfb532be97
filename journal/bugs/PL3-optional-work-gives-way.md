# PL3, PL6, PL7, KN87: Extras and star files held up purges, loads and repairs

**Found by** the run with default settings on 99 machines, and the independent test of placement.

**How it showed.** Beside a moving hot spot, a purge of one triple had not ended after 300 s. A load failed with "no room" on disks that idle extras or star files had filled. At the full size, the repair of a busy shard had not ended after five minutes.

**Cause.** A purge needs one moment without an unfinished copy, and the planner of extras knew nothing of purges. A load is refused before it writes, so the disk never fell to the level at which either was dropped. A repair shared its lenders with the copies of extras, and could not borrow from the finished ones.

**Fix.** A purge ends the copies of extras, and an overload counts only from when every node has finished purging. A repair ends those from its lenders, and it borrows from a finished extra first.
A load, a restore, a copy and a split ask for room before they check it, and wait for up to 15 s. A flush, a merge or a purge that fails asks too. The node then removes its star files, and the leader drops its extra.
An extra that has data is never dropped while its copy has no other sound replica, and its node keeps the files while its zone has none.

**What failed.** The first rule only looked whether a purge was erasing. In the simulation, one ended between two reviews and then waited for the copies. Extras could also begin again before the client had seen the end.

**What is left.** A shard under repair still gets no new extra, on purpose, and a busy lender still sends only 48 MiB/s. A large update does not know its size, and asks for 512 MiB. If it needs more, it fails once, and the next try has the room.

**Cost.** A load that does not fit even then fails up to 15 s later.

**Tests.** In `crates/node/tests/replicas/at_rest.rs`. That of star files went [with them](../star-files.md#deleted).

# Old nodes could stop before a recovered one had heard of their later writes

Status: fixed

Found by: the seeded simulation.

**How it showed.** A zone was recovered while the others went on and took a write. Then all nodes were started at once. The recovered node asked the old ones how far they had come. They saw that it lacked a write, and stopped, as
[they should](b11-undoing-a-recovery.md) while they are not serving. But they stopped before their answers were sent, so the recovered node went on to serve without that write, and said nothing. The old folders were intact, and their nodes said why they had stopped.

**Cause.** An answer is sent after its handler returns, and nothing waited for that.

**Fix.** An old node that stops with such writes first calls the recovery's survivors, with the furthest standing that it knows of. A recovered node also takes in what it is told while it waits for answers (`crates/node/src/membership/epochs.rs`).

**What no fix can do.** If the network fails just then, the recovered nodes do not hear of the writes, as when they never meet the old ones.

**Cost.** Such a node stops up to half a second later.

**Test.** replicas: `a_recovered_zone_that_has_taken_no_write_gives_way_to_later_ones_and_can_be_undone` failed with seed 0 once another change had redrawn its schedule, and passes with the fix.

**Attempts to break it.** A second attempt, with simulations, found [three ways round it](recovered-voters-never-hear.md). The first was by reading only, and found nothing. What a recovered node is told can only make it stop, which changes no data. A standing that it hears twice is an old node's, so it does not count towards the majority of recovered voters.

# A lost side was not built again while a hub spread

Status: fixed. The look-up has since [given way](rebuilt-side-loses-the-history.md) to spreading the hub in every store

Found by: a developer, by reading.

**How it showed.** It was found by reading [the fix for a lost side](recovery-and-a-lost-side.md), and then shown in a simulation. A hub had been spreading for longer than the log reached back when a replica lost a side.
`hexad recover` refused, although the other files held every quad.

**Cause.** A side was built only at a commit at which no hub spreads. The store could not be read at so old a commit, or could not replay the rest.

**Fix.** The subject side does not depend on hubs, so it is built at any commit, and without a layout. An entry of the object side is with its object or with its subject, and never with both.
So if just one of those is in the shard, the entry belongs there unless the other's shard has it, which is looked up.

If a second shard has lost its object side too, nothing at hand says where such an entry was. A guess could differ from a sound replica on another machine. The recovery then goes back to before the hub, as it did, or [spreads the hub itself](two-lost-object-sides-while-a-hub-spreads.md).

**Cost.** One look-up for each such entry, and only in that recovery.

**Tests.** replicas: `a_lost_side_is_built_again_although_a_hub_spreads`, which is refused without the fix.

**Attempts to break it.** The [harsher random histories](recovery-and-a-lost-side.md), some of which end while a hub spreads, were run again with this fix. All 160 recoveries from a lost side kept everything.
Of 158 with other damage too, 65 did, 87 admitted a doubt or a loss, and 6 were refused. None gave a wrong graph.

Without the look-up the object side's case is refused, and with a guess of either place in its stead, the test finds that the orderings differ.
200 random simulations on two or four shards had a hub of up to 5,200 entries that were deleted and written again, and 42 had a lagging node. In 59, all on two shards, the power was cut while the hub spread.
One shard then lost a side. Every recovery kept everything, and all six orderings were exact, also at the last commit before it.

# Upgrades through several nodes at once left them with different keys

**Found by** a tester of ec9a7a5c, which caused it.

**How it showed.** Three machines with tokens were rolled from 0.2.0, and each ran `hexad cluster upgrade` at once. One succeeded, with keys that differed. After a restart no node served.

**Cause.** Each node that took the request gave out its own key. One could arrive after another node's check.

**Fix.** Only the key of the member with the lowest id is taken. The node with the request asks that member to give it out, and then checks every member. A key that comes late is the one that was checked.

**Not covered.** The lowest member changing between two upgrades that overlap.

**Tests.** old_folders: `an_upgrade_through_any_node_spreads_the_key_of_the_first_member` and `the_upgrade_is_refused_while_a_member_cannot_take_the_key`.

**Cost.** One more call and one more round of dials, if the keys differ.

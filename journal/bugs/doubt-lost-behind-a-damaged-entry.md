# A recovery dropped an acknowledged write if both the note and an old entry were damaged

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** A voter helped to acknowledge a write, and the power failed. Its note (`log/voter/synced`) and one old entry, which the stores had long synced, were then damaged.
A recovery from that zone left the last write out, although its entry was intact, and gave no warning. The fix of [L1](l1-refused-write-returns.md) brought this in.

**Cause.** Without the note, the last entries must be kept as a doubt. That doubt got lost in three ways.

- If the node had started in between, it had set the entries behind the damage aside, and written the doubt into a new note. The next scan cut the doubt down to the entries that were still in the log.
- A note that was cut short between two records is recognised by the batches that it lacks. Only those before the damaged entry were counted.
- If the note or the ballot file was damaged after such a start, nothing spoke for the entries that had been set aside.

**Fix.** A doubt that has been noted stays whole, and every intact frame counts as evidence, in files that were set aside too (`storage/scan.rs`). A start that loses committed entries
says so in the note as well as in the ballot file.

**Cost.** None.

**Tests.** replicas: `damage_to_the_note_and_to_an_old_entry_costs_no_acknowledged_write_even_after_a_restart` and `further_damage_after_entries_were_set_aside_costs_no_acknowledged_write`.
All 512 combinations of damage to an entry, the note, the Raft snapshot, the ballot and the commit hint, with and without a start and one further damage, were also tried once.

**Attempts to break it.** With real processes, an old entry was damaged and the note zeroed, cut in half or deleted, and the node was started twice. Each recovery warned of the doubt, and kept every acknowledged write.

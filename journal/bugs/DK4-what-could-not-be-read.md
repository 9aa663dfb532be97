# DK4, DK5, DK6: what could not be read passed for proof

Status: fixed

Found by: the independent test of disks, which failed each call of `hexad recover` in turn. The relatives are its leads, and what a reading of every `.ok()`, `exists()` and skipped block on these paths added.

| how it showed | cause | fix |
| --- | --- | --- |
| `recover --zone` dropped an acknowledged write without a flag (DK4). | `LastWrite::read` took an I/O error for the end of the log, and its result was joined to that of another scan. | It fails on the error, and one scan gives both numbers. |
| `--undo` dropped a write without `--roll-back`, and the demo could delete its folder (DK5). | The entries before the damage passed for the whole log. | `LoggedWrites` is `NoLog`, `Whole` or `Partial`. Only a whole log proves that there was no write. |
| A recovered zone went on beside an old voter whose later write was damaged or unreadable. | The same. | A write that damage may hide counts on the old side, and not on the new. Either way the recovered side stops, which loses nothing. |
| A recovery gave ids out twice (DK6). | `Table::readable_blocks` passed over a block on any error. | It passes over only damage. `highest_ids` passes over nothing in a run that was found sound. |
| One failed read made a patch, a rebuild or a donor look insufficient, so a recovery that had `--roll-back` could drop more than it needed to. | The same, in `lost_firsts`, `check_repairable(…).is_ok()`, and in opening staged files. | Each gives the error. |
| A former voter could discard overruled entries that it had not read. | `keep_uncommitted` took the error for damage, and ignored what follows damage. | It reads again. If entries stay unreadable and the note's last one may be of another history, it keeps the segments whole in `overruled/`. |
| A start could meet its peers without the history in its log. | The same, in `learn_from_entries`. | It tries for two seconds first. |
| A recovery left out a replaced segment, or one that was set aside. A scan bounded a lost note's doubt without such a file. | `if let Ok` | The first fails the command. The second is read three times, is then named as damage, and bounds nothing. |
| `--undo` could skip a folder, and a recovery could count below an earlier one in silence. | `Path::exists`, `is_dir`, `.ok()` | They fail, or warn where only the numbers' order is at stake. |

The test of this fix found two more (DS2). An old voter still claimed no write if it could not list or open its log, or if that had lost both its entries and its note. Either now counts as later than any log.

**The rule.** Code that passes over something passes over `Error::Corrupt` alone. An I/O error becomes that only through `Disk::with_unreadable_as_damage`, after three failures in a row, and a caller asks for that handle by name.

**Not done.** A ban of `Path::exists` in Clippy. The log, the store and the node reach their folders only through `Disk`, whose `exists` fails. The ban would have hit mostly the loader, the checker and the tests, where a missing input is reported anyway.

**Cost.** `--undo` asks for `--roll-back` if a voter's log is damaged, even if the cluster took no write. A recovered zone without a write stops for an old voter whose damaged log may hide one, even if it hides only an election.

**Tests.** `crates/node/tests/replicas/failed_reads.rs` fails each read of a report, a mending, its application, the look at a folder that is set aside, and an undoing. Each step must fail, or give the same result.

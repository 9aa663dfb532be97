# J25: a power cut within the note let a recovery bring back a refused write

Status: fixed from format 16 on

Found by: reading; a tester of the known limits reproduced it.

**How it showed.** A leader that was cut off held a `PUT` that got a 412. It lost power within an append to its note, and after `hexad recover --roll-back` the `PUT` was there.

**Cause.** A torn record looks like a finished one that damage has cut, which may have said that the entry is committed. So the entry was kept.

**Fix.** After each write of the note, the voter overwrites `log/voter/last-synced` with the same record, before it tells anybody (`crates/log/src/storage/note_copy.rs`). A crash tears at most one of the two.
All readers of the note see the copy as its last record, unless it is older. If it cannot be written it is removed, and the rules for a lone note apply, as they do if both are damaged.

| option | why not |
| --- | --- |
| Drop the doubted entries under `--roll-back`. | It loses an acknowledged write if the cut was damage. |
| Put the commit index first in the record, so that any fragment shows it. | Damage may have taken further records. Whatever a crash leaves of a file that only grows is also the start of a longer one. |
| Overwrite the note itself, in two slots. | It would cost no sync, but is no [witness beside a lost note](most-voters-lose-both-ends.md), and the scan uses the earlier records. |

**Cost.** Two more syncs on each voter for a write, of a file whose length does not change. With three nodes of a debug build on one busy machine, the median of a lone write went from 10 to 12 ms to 15 to 17 ms.

**Tests.** replicas: `a_refused_write_is_not_recovered_however_its_leaders_note_ends`, in place of a script that was expected to fail and depended on a race. That script holds now. Tests of what a lost note means now lose its copy too, and demand the same.

# A write that is cut off every log and note that had it, exactly between two records, vanishes without an error

Status: beyond any fix

Found by: a developer attacking an earlier fix, on real processes

**How it showed.** With real processes. Two voters took a write that the third missed, and were killed before any replica had synced it. On both, the last segment and `log/voter/synced` were cut back to their earlier lengths,
and the hint `log/voter/committed` was removed. The cluster answered 200 without the write. No copy of it was left, so promise 1 holds, but [the cluster should say so](a10-last-entry-after-a-power-cut.md).

**It loses no write that another replica has.** Such a voter is an [older copy](../../docs/promises.md#the-faults) of its disk, and no voter trusts its own disk after a start. It asks every voter, and every other member that is neither retiring nor given up,
unless a majority has been running. Each of these was run with real processes:

| what is left of the write | what happens |
| --- | --- |
| the log of a voter that is down | The others wait for it, and then all have the write. |
| only the replica of a node whose own log was cut, and which is down | The others wait for it. The log then stops, and `hexad recover` keeps the write. |
| only the replicas, beside three logs that were cut | The log stops, and `hexad recover` keeps the write. |
| its part in one shard, on nodes without a vote that are down | The voters wait for them. The log then stops, and `hexad recover` asks for `--roll-back`, since the other part is nowhere. |
| only the hint | The log stops, and `hexad recover` asks for `--roll-back`. |

One attempt did lose it: [a read error hid the only replica that had it](read-error-hides-the-last-replica.md). That is fixed.

**Why no fix can report it.** The two files only grow, so after the cuts every folder is, byte for byte, what it was before the write. The test checks that. Had the power failed at that earlier moment, the nodes would read and hear
exactly the same, and from that they must start. So whatever reports this loss also refuses an ordinary restart.

Another format would only change which fault does it. A note that is overwritten in place would show a cut, but not the loss of its last overwrite. A third synced file would cost a third sync for each batch, and could go back with the other two.
Neither saves a write, since the case needs every copy to be gone. The hint is such a third file, without the sync: it is written whenever the log has been idle for 20 ms.

**Tests.** log: `a_write_that_is_cut_off_all_its_voters_without_a_trace_is_reported_as_lost`, which is expected to fail, and `a_write_that_is_cut_off_two_voters_without_a_trace_comes_back_from_the_third`, which passes.

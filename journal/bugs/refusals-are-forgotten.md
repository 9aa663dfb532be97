# A refused write was applied by its repeat, since the log had forgotten the refusal

**Found by** a tester of the core. A keyed `MOVE` got a 400, and its repeat replaced a graph within a minute: once after 54,000 other keyed refusals, and once after a recovery from two damaged logs.

**Cause.** Refusals had a table of their own, which was bounded by count and not by time. A log that a recovery begins again left it behind.

**Fix.** A verdict is now an ordinary used key. So it is filed, kept by time and recovered like one, and if there is no room for it, the answer is a 429.
The table only says whether to look for a verdict. While it has overflowed it says so of every key, and a recovery keeps it.

**Tests.** log: `a_refusal_holds_for_ten_minutes_however_many_follow`. recover: `a_refusal_holds_through_a_recovery_from_damaged_logs`.

**Cost.** A refusal takes a key's room. Beyond about 75 keyed refusals a second, every keyed write takes three more look-ups.

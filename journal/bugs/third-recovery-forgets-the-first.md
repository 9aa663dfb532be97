# A third recovery, from a damaged log, forgot the first

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** In a simulation, a zone was recovered three times and never took a write. The last recovery was from a damaged log. When the other zones turned up with later writes, they stopped, and it answered without those.

**Cause.** A log that begins again [kept the note of only one earlier recovery](recovered-again-from-a-damaged-log.md), since the layout says only that writes were refused since that one.

**Fix.** Each recovery notes whether writes had been refused since the one before. The list is kept as far back as that holds (`Recovery::follow`).

**Cost.** One more field in the identity of a recovered folder, and in two messages.

**Test.** replicas: `a_third_recovery_from_a_damaged_log_remembers_the_first_unless_a_write_came_after_that`. It fails without the fix.

**Attempts to break it.** By somebody else, by reading only, and nothing was found. The test also shows that a write between the first two recoveries is not forgotten.

# J8: a write that is cut off every log and note vanishes without an error

**Found by** a developer, who [argued that no fix is possible](cuts-that-leave-no-trace.md). Another has checked that.

**The argument holds if the hint goes back too, or is gone.** A start decides from the files and from its peers' answers alone. After the cuts, those are what a power cut before the write would have left, hint included, since that is not synced.
A cluster must start after a power cut. The test that is expected to fail compares the files byte for byte. A further synced file would only be one more that the fault takes back.

**It did not cover a hint that nobody touched.** A busy voter wrote it every 20 s, so logs and notes could lose that much unnoticed.

**Fix.** A busy voter writes it every second. Such a cut now stops the log, unless it is within the last second of a log that never paused for 50 ms.
Writing it before each acknowledgement would close that second, for a new file and a rename in every round. It would save no write, since no copy is left, and was not built.

**Test.** log: `a_busy_log_that_loses_its_last_seconds_on_every_voter_does_not_go_on`.

**Cost.** One small file and a rename each second on a busy voter, without a sync.

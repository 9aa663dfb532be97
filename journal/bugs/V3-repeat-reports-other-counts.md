# V3: a repeated key got counts that were not its commit's

**Found by** the tester of the write paths. Two sendings of one update overlapped. The second had the first's commit, with `Hexad-Inserts: 0`.

**Cause.** The second was evaluated again, on later data. The log answered `Repeated`, as it does for a second copy of one record, and the node attached the counts that it had.

**Fix.** From format 16 the log answers `KeyRepeated` if another record made the commit, and that answer has no counts. To drop them for every `Repeated` would also take them from a first sending that lives through an election.

**Test.** `a_sending_that_another_has_overtaken_does_not_report_its_own_counts`, for small and large updates.

**Cost.** Until `hexad cluster upgrade`, such a first sending with a key does lack its counts.

# O11: a revoked token came back

**Found by** the tester of late copies. The node that `hexad restore` talked to was cut off, and the command went on through another. The tokens were then revoked. When the node returned, it added one again.

**Cause.** Each node drew its own name for the record, so the log could not see that both came from one call.

**Fix.** The command draws the name, dates it with the latest commit, and sends both with every try (`Order`, `CallName`). A try that commits uses the name up. One that is refused, or has nothing to do,
[withdraws](V1-late-copy-of-a-record.md) it before it answers. A condition on the layout's version was the other option, but a refusal raises no version.

The loader's other calls need no name. A small load has a key, and an error after a try in doubt is reported as unknown. Bands that are set again change nothing, a late `Renumber` is refused once the restore has inserted a quad,
and a load's steps end with the load. A late `Open` through another node still opens an empty load, which expires.

**Test.** `a_late_call_of_a_restore_does_not_bring_a_prefix_back` records the call and sends it again later.

**Cost.** One more round trip for each restored token and prefix.

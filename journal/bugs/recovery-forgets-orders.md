# A recovery forgot an order to retire, and took an upgrade back unasked

Status: fixed

Found by: reading (the order), and a tester of upgrades.

**How it showed.** A survivor that was being retired stayed a member for good. And `--undo` after `hexad cluster upgrade` left the cluster in format 15, without the guards of format 16, and said nothing.

**Cause.** The new placement was built without the orders. The format was left out of the dropped orders, on the belief that whatever needs an upgrade asks for it.

**Fix.** A retirement goes on if the node's zone has a survivor that stays. Otherwise it would cost one of the few zones that are left, so it is cancelled, and the command says so.
An upgrade that `--undo` or `--zone` takes back is named, with the command to repeat, and takes `--roll-back`.
One that only absent folders know of cannot be seen, so a recovery into an older format says which that is.

**Tests.** replicas: `a_retirement_goes_on_after_a_recovery_unless_it_would_cost_a_zone`. The node's `an_upgrade_that_is_taken_back_is_named`.

# A member's earlier address could overwrite a newer one

Status: fixed

- **Found by** reading [J57's fix](J57-new-addresses-one-by-one.md). It was not seen on real processes.
- **Cause.** An address stayed in the queue when its call was cancelled. The next move of any other member, however much later, recorded it too.
- **Fix.** The queue holds an address only while its caller waits. An order that has taken it along still tries for up to 5 s.
- **Test.** node: `an_address_whose_caller_has_gone_is_not_recorded_with_another`.
- **Cost.** None.

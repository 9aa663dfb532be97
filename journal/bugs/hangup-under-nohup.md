# A hang-up on `producer | nohup hexad load` committed the part that was read

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** A hang-up ended the producer, and not the load, which ignored it. The load took the end of its pipe for the end of the data, and `--replace` left only the part that had come.
`hexad update` did the same with `DROP ALL ;`.

**Cause.** The fix of [C3](c3-interrupted-pipeline.md) relies on the signal's ending the load too. `nohup` prevents that.

**Fix.** If SIGHUP is ignored, both commands block it, and Linux then keeps it pending. A pipe or a device that ends after a hang-up is an error, unless its producer has outlived the signal:
from 2 s after it, more must have come than the largest pipe holds, which is 1 MiB. Files are not affected. See `Stream` in crates/load/src/signals.rs.

**Cost.** Under `nohup`, the end of a stream takes 200 ms longer. A stream that is whole, but has less than that left at a hang-up, is refused with exit status 1.
If the hang-up ends only an earlier process of a longer pipeline, and the last goes on to send that much, the stream still passes for whole, as after any failure of a producer.

**Test.** cut_short: `under_nohup_a_stream_is_whole_only_if_it_has_outlived_the_hangup`.

**Attempts to break it.** No part of a stream was committed. `nohup hexad load FILE` and `nohup hexad load - < FILE` outlived a hang-up, and a pipe, a process substitution and a piped update were refused.
Neither command starts a child, which would inherit the mask. The cost is a little wider than it says above, since the 2 s run from the first read that returns after the hang-up. So with a whole pipeline under `nohup`,
a producer that was silent then, and later sent 20 MB at once, was refused too.

That is mended: a thread now notes when the hang-up comes (cut_short: `under_nohup_a_producer_that_was_silent_at_the_hangup_may_send_the_rest_at_once`, which fails without it). A whole pipeline under `nohup` with less than 1 MiB left is still refused.
That the parent ignores the signal proves nothing, since a producer may set its own handler and exit, and flush its buffers as it does.
Four producers then got the hang-up: a silent one, a busy one, and two that flushed 400 kB as they exited, at once and after 3 s. Nothing was loaded.

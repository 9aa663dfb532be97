# RC4: a cancelled query made a task panic, and nothing counted it

- **Found by** the recorded check, on 99 nodes.
- **How it showed.** A client hung up just as a `SERVICE` answered. The log said "timers are disabled", and `hexad_panics_total` stayed 0.
- **Cause.** A background task entered the ordinary runtime only while it was polled. When it was dropped, the HTTP client started its pool's task in a runtime without timers. Only our own tasks' panics were counted.
- **Fix.** The task enters that runtime for its drop too. The metric counts in the process's hook, which sees every panic.
- **Test.** runtime: `a_background_task_that_is_cancelled_can_set_a_timer_while_it_is_dropped`. The counting has no test, since no request is known to cause a panic.
- **Cost.** None.

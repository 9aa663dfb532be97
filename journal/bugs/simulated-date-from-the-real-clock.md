# On a busy machine, a seed of the simulation could go two ways

Status: fixed

Found by: `a_seed_replays_exactly`, which failed once on a loaded machine.

**How it showed.** With 16 to 32 seeds starting together, about one in twenty gave two histories. In traces of all messages, the first difference was the date in a commit's note, by 1 or 2 ms. The lengths and order of the messages parted only some 17 simulated seconds later.

**Cause.** `sim::run` made its `World` outside the runtime, where tokio's `Instant::now()` is the real clock. So the simulated date was behind by the real time since the runtime had been built. That is some microseconds, which round to the same millisecond, unless the thread loses its core just then. Real nodes were not affected. The process-wide statics, which were suspected first, had no part in it.

**Fix.** The world is made inside the runtime.

**Test.** `the_simulated_date_owes_nothing_to_the_real_clock`.

A query's `NOW()` still reads the real clock in a simulation. It was the only other difference in the traces, and changed nothing but its own bytes.

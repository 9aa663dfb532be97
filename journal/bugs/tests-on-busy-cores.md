# Six tests of memory ran out of time on busy cores

Status: fixed in the tests. [J50](J50-long-work-on-busy-cores.md) stays open

Found by: a run of the suite on overloaded cores.

**Cause.** Each has a query that computes for 2 to 9 s at a low priority, and so gets a ninth of another program's share. They check memory and answers, but had the default timeout of 60 s. One asked for 600 s, and its client gave up after 120.

**Fix.** They use `Request::unhurried`, which allows 600 s at both ends. These are both tests of `large_nodes`, `groups_that_grow_within_one_batch_stay_within_the_budget_to_the_end`, and those that call `assert_copies_are_counted`, of which three had failed.

**Test.** On four cores with eight spinning processes, the six failed before and passed afterwards, side by side.

**Cost.** They would no longer notice if those queries became ten times slower. Tests whose point is the time keep their limits, such as `joins_with_no_variable_that_is_always_shared_do_not_compare_all_pairs`.

## Others that were suspected

None of these was changed.

| test | finding |
| --- | --- |
| a form's timeout, within 3 s | It took 1.00 to 1.05 s in 25 runs under that load. |
| J85 | The two tests were never named, and could not be traced. |
| J86, a load within 15 s of a split | It held 8 of 8 times on a busy machine. It is not in CI. |
| J87, the sort over many shards | It passed twice under that load. [Its message now counts as overload](late-commit-as-outage.md). |
| J89 | Not run again. Those runs lacked evidence because of the cores and seconds that they were given. None is in CI. |
| J93 | `each_small_file_is_mended…` damages every such file, and passes. So the fix does not depend on what the checker draws. |

# F1: one query within every limit overflows the stack

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** 110 nested `EXISTS` around a triple with 3,700 conditions aborted the node.

**Cause.** Each filter of a star was an operator of its own, inside an operator where the limit on a pipeline's length did not
look. A lone local task ran on the coordinator's stack. Each limit fitted alone, and they added up.

**Fix.** A star's filters are merged into one operator. The sums are stopped by measuring the stack (`hexad_runtime::stack`),
which does not depend on the compiler's frames: a coordinator that is deeper than 256 KiB leaves local work to a task, `descend`
refuses (400) beyond half of the stack, and a long pipeline, which variables that only some rows bind can still make, looks at the
stack every 64 operators. Stacks are 16 MiB of address space instead of 8.

**Cost.** A deeply nested query pays a change of task for each stage.

**Test.** memory: `the_deepest_nesting_pipeline_and_expression_fit_in_the_stack_together`, which fails on 3cbfda1.
`F1-deep-query.py` exited with 1 before, and with 0 now.

**Attempts to break it.** 27 shapes (nested groups, chains of operators, long sums, lists, paths and regular expressions) were
sent to two nodes of 128 MiB in sizes from 100 to 30,000, alone and inside 100 `EXISTS`, and at 1,100 as updates. None gave a 500
or stopped a node, and the peak was 49 MiB.

Nine kinds of nesting, up to 110 deep, were each put around ten kinds of long pattern or expression, and sent as the `WHERE` clause of an update and with `explain=analyze`. A node of 128 MiB gave no 500, and peaked at 60 MiB.

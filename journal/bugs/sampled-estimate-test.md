# The test of a cycle's estimate failed by chance

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** `the_size_of_a_cycle_is_estimated_from_a_sample` failed in 12 of 300 runs on 3cbfda1, and in 7 of 300 later.

**Cause.** It demanded that two single random samples each be within a factor of five. A sample that misses the hubs is not, and that costs only speed.

**Fix.** The sample is drawn with a fixed seed, so the same edges give the same estimate and the same plan. The test again holds each single sample to that factor, on its old graph and on seven more.
It had first been changed to judge the median of nine, which [was less strict](../replaced-tests.md).

**Cost.** A graph on which the sample misses the hubs now gets the same poor estimate every time, until its edges change, where any graph used to get one now and then. That costs only speed.

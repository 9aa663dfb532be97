# The test of a cycle's estimate failed by chance

Status: fixed

**How it showed.** `the_size_of_a_cycle_is_estimated_from_a_sample` failed in 12 of 300 runs on 3cbfda1, and in 7 of 300 later.

**Cause.** It demanded that two single random samples each be within a factor of five. A sample that misses the hubs is not, and that costs only speed.

**Fix.** The test holds the median of nine samples to the same factor. It injects no fault, and the product is unchanged.

**Cost.** The test would no longer notice if a minority of the samples became worse.

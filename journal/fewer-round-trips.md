# Fewer round trips

**Problem.** On 39 real machines at a fifth of their capacity, a typical query took 45 ms. It waited 20 for the network and 11 for its snapshot, and computed for 4.5.

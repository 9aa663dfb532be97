# The full size with version 0.3.0

## The questions

[Both smaller clusters](small-clusters.md) now serve the main job, and a lost zone, without errors. Since [the last run at this size](where-the-time-goes.md), calls travel as datagrams, feeds are pushed, and one slow replica no longer holds up a load.

- **What have those gained at 40 billion triples,** in the load and in the main job? Each depends on a machine's share of the data and on the number of machines together.
- **Which rate of the varied mix holds with four machines dead?** That has never been run.

399 machines of 2 cores and three clients are held for 45 minutes at most.

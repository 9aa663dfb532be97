# The two smaller clusters

## The questions

[Hedged calls](../hedged-calls.md), [carriers](../cold-nodes.md) and the keeper of statistics have not run on either of the two smaller clusters.

- **Do 1,000 nodes now serve the main job from its first second?** They failed on real machines while one machine showed nothing of it, since a connection costs nothing there.
- **Why does a query cost several times the CPU that it does on one machine?** Only a profile on such machines can say.
- **Which rates hold on 39 machines when the client is not the limit,** and does a lost zone at 60% of them cost errors?

Both clusters share 40 machines of 4 cores, one after the other, with three clients. The machines are held for 20 minutes at most in each run, or 62 core-hours.
Later runs ask the same of later builds: a change to round trips or packets can only be judged where those cost what they do between machines.

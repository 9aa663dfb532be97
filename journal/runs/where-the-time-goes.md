# Where the time goes

## The questions

Earlier runs on real machines ended with "we do not know why". A query now [says what it waited for](../waits.md), and each machine notes what its cores did.

**On 39 machines of 4 cores, with 2 billion triples:** why does the main mix fail at 1,200 queries/s while five cores in six are idle? One machine has never shown that, since its
network costs nothing and all its nodes are equally fast. This is also the rehearsal of the scripts for the full size. The machines are held for 20 minutes at most.

**On 399 machines of 2 cores, with 40 billion triples:** where does the time of the load and of the main job go, and what fills first as the rate rises? Each depends on a machine's share
of the data and on the number of machines together, so no smaller cluster answers it. The machines are held for 55 minutes at most.

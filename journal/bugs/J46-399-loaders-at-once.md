# J46: 399 large loads at once, run again on one machine

Status: not settled. Nothing was changed.

Found by: [the run at full size](../runs/forty-billion-again.md#the-load). [The bound of 24 loaders at a shard](../bounding-loaders.md) had been tried with only 128.

```sh
scripts/many-loaders BINARY --nodes 8 --zones 1 --node-memory 1GiB --memory 128MiB --loaders 399 --triples 60000 --piped --bands= --slow 5 --spinners 3 --seconds 420
```

One run, of a development build, on six cores that builds kept several times oversubscribed. 86 loaders had committed when the rest were killed, and the count was exact.
Loaders waited for the bound 10,315 times, and 356 calls timed out. Nodes and loaders together got only 1.3 cores. So the bound is reached and the loads go on, but the run cannot show that all would end, or how fast. That takes real machines.

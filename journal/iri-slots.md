# A slot for each IRI

**Problem.** The dictionary took 27% of an answer with 100,000 rows. For each IRI it sorts the id, finds its block, finds its codes, and decodes them.

**Design.** A [slot](../crates/store/src/derived/iris.rs) has 16 bytes: an IRI's last 14, and the number of the stem before them. It is a [derived structure](../crates/store/src/derived/mod.rs) of the dictionary's old runs,
so it has that budget, and is made only once readers have paid for it.

- Each bucket has its own stretch of slots. A prototype had one table by counter and bucket, but with bands the buckets of one shard differ a hundredfold in their IRIs.
- An IRI that is under 14 bytes or over 128, or that would be cut inside a character, is read from its block. So is one whose stem finds no room: there is one stem for each 1,024 IRIs.
  If under a quarter of the slots would be filled, none are kept. That is so where IRIs end in long names or UUIDs.
- A purge replaces the pieces that held an erased term. The slots are then not of the same runs, so no reader gets them, and the next review drops them within seconds.

**Gain.** The prototype took 26% off all paths, 24% off the hub star and 18% off the pipeline batch, for 42 MB in a shard of 50 million triples. This version has not been timed by itself.

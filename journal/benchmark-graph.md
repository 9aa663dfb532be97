# The benchmark's graph is a function, not a file

Figures were measured on a 32-core machine that was shared with other builds.

## The problem

One generator has to serve three users. Loaders on many machines each want a part of up to 40 billion
triples, without talking to each other. The writers want millions of further entities "with the same skew".
And the oracle wants single facts, such as the trials of one paper, without holding 2 billion triples.

The graph also has a shape to keep at every size and for every seed: five hops that each fan out 8 to 12
times *as walked*, hubs, triangles, 30% types, and no locality for a store to profit from.

## Options

| way | parts | one fact | why not |
| --- | --- | --- | --- |
| preferential attachment | no: each edge depends on all before it | no | sequential |
| one random stream for each part | yes | only by replaying the part | the oracle would spell titles to learn edges; the graph would depend on K |
| **one stream for each field of each entity** | yes | yes | chosen; backward edges need a pass (see the oracle's entry) |

A stream is SplitMix64 seeded with a hash of (seed, kind, number, field), so opening one costs two hashes.
Names, popularity and the protein modules are unrelated permutations of the numbers, computed by
multiply-and-fold with cycle walking rather than stored: at 40 billion triples a table for the papers alone
would be 3.8 GB.

No `pow` or `ln` touches the graph. They may differ in the last bit between mathematics libraries, and one
different rank on one loading machine would void a run. Zipf is drawn exactly, in integers, by choosing an
octave and rejecting within it. A checksum test pins the output, so that nobody changes the graph by accident.

## The skew, by arithmetic

Plain Zipf for `lg:mentions` was the obvious choice, and fails on paper. Among a million compounds the first
would get 1/H(10^6) = 7% of all mentions, and the median compound would have 1.3 rather than 10: the *mean*
fan-out would be right only through hubs that a typical chain never meets, and the typical query would be
easy. So a rank is drawn from a mixture:

- a body, rank = n·u², which gives Pareto in-degrees with a floor at half the mean;
- a Zipf head whose weight is 0.6% × H(n), which holds the top compound at 0.6% or more at any size.
  Diseases get 1.2%.

Protein links are half uniform. With two fully Pareto links, the third hop's mean in a graph of 500 proteins
would hang on whether one protein is popular in both.

The backward hops are fixed by proportions: 20 compounds × 5 targets for 10 proteins, and 50 papers × 4
mentions for 20 compounds. Triangles come from modules of 16 proteins that take 40% of a protein's links.

## Measured

`cargo test --release -p hexad-bench --test graph_shape -- --include-ignored --nocapture` parses the text
with another parser and counts the paths from every gene.

| | 100,000 (seeds 1-3) | 1 million | 100 million | promised |
| --- | --- | --- | --- | --- |
| types | 30.1-30.3% | 30.2% | 30.2% | 28-32% |
| fan-outs of the five hops | 9.6-10.4 | 9.9-10.1 | 9.96-10.00 | 8-12 |
| paths from a gene | 89,000-102,000 | 98,300 | 99,100 | about 100,000 |
| p99 of paths over median | 3.2-3.6 | 3.6 | 3.75 | at least 3 |
| top compound | 3.4-3.6% | 1.6% | 0.70% | at least 0.5% |
| top disease | 14-15% | 5.3% | 1.64% | at least 1% |
| distinct terms for each triple | 0.23 | 0.204 | 0.172 | at least 0.15 |
| proteins with a triangle | 84-87% | 70% | 67% | most |

In a part of the 40-billion graph the top compound has 0.60% and the top disease 1.12%.

A triple is 141 bytes of N-Triples. `hexad generate --triples 50M | wc -l` took 10.3 s at first, and half
of its CPU time was the kernel's: the limit was the 64 KiB pipe. With the pipe enlarged to 1 MiB it takes
5.1 s, and making the triples takes 8 CPU seconds: 6 million a second on each core.

## What the workload left open

- **Which entities are asked about most.** The ranking for genes, proteins, compounds and lookups is unrelated
  to degree. Diseases, journals and years are ranked by size, which is harder: by an unrelated ranking,
  "gene to disease" and "hub star" would mostly have a handful of rows. The ranking belongs to the graph's
  seed, so two traffic seeds share their hottest gene, which gets 8% of the chains at 100 million triples.
- **The hierarchy is not a tree.** A tenth of diseases have two parents, so `subClassOf*` must deduplicate.
- **Decimals are canonical.** The graph does not test odd spellings; the conformance tests do.
- **The size is not exact**: it was within 0.4% at 100,000 triples, and 0.006% at 100 million. An exact count
  would make each entity depend on those before it.

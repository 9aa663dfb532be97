# Search by words

**Problem.** Finding a thing by its name scanned every label: 4 s on 40 billion triples. It also missed spellings. In Mondo's labels and synonyms
(`reports/release/synonyms.tsv` at c443837, CC BY 4.0, 125,906 triples), `CONTAINS(LCASE(?l), …)` finds 24 triples for "sjogren" and 5 others for "sjögren".
`text:query` finds all 29 for either.

## The query is plain algebra

`text:query` becomes a triple pattern, a filter, a `BIND` and perhaps a sliced subquery, in the parser. The alternative was an operator of its own in the plan. It would have
needed its own handling of `GRAPH`, `FROM`, rights, hubs, past snapshots and an update's read set, in about fifteen places. This way the answer is right with no index at all, and the index is one more
way for the planner to start a group. The price is that a candidate's text is cut into words twice, for the filter and for the score, and that a limit under `GRAPH ?g` is evaluated graph by graph.

**The score has no IDF.** BM25 needs the frequency of each word. A dictionary never forgets a term and is ahead of any snapshot, so its frequencies differ between replicas, and they would tell a limited token
about hidden graphs. Every result has every word, so IDF would only weigh repeats. The score is the share of the literal's letters that were asked for, which puts an exact name first.
It is an inline decimal and not Jena's `xsd:float`, which would have to be numbered by a dictionary for each row.

## The index is derived from the dictionary

| option | why not |
| --- | --- |
| Tantivy | Not built. Its writer has threads and an arena of its own, outside our pools and the simulation's scheduler, and its readers want whole slices of files, mapped or in memory. |
| `fst` for the words | Not built. It too reads one slice, so a large one cannot go through the block cache. |
| Words as a seventh ordering, written at commit | Not built. Every write, load, repair and split would pay, and it would be state that can be lost. |
| **A file beside each piece of the dictionary** | It reuses the runs' tables, checksums and cache. Any failure to read it falls back to a scan. |

Unicode's tables, case folding, decomposition and word boundaries are libraries. UAX 29 alone keeps "Sjögren's" and "MONDO_0010030" as one word, so it only cuts what is left between punctuation.
A test hashes the words of every character, so a library with new tables changes `WORDS_VERSION`, and files are built again.

A file is a row of segments, each as large as a quarter of the background pool allows, so building needs no external sort. Postings are numbers that map to ids by arithmetic, so a candidate costs no read of the
dictionary until a quad has it. Words are cut at 16 bytes, which makes a key one integer.

An erasure has nothing more to do than rewrite the piece: the file names its piece by checksum, and is removed with it. Until the upkeep's next turn, a second later, the old file is still on the disk.

## Figures

One node of 4 GiB with 30 million triples, on four cores of a busy machine, least of four runs. The files take 56 MB beside 647 MB of runs (8.6%), and 2.1 s of CPU to build.
A search for a prefix or for three words takes 1 to 3 ms of CPU. One for a word that 69,431 triples have takes 125 ms.
Loading that graph took about 55 s of the loader's and the generator's CPU, so three replicas' word files add about 11%, after the load has ended.
Under 50,000 written triples a second for 150 s, the functions that build word files had 6% of the node's samples, or 8% with all sorting.

For 300 million triples, only their 39.6 million with strings were loaded, which gives the same word files, on two nodes of 8 GiB that shared four cores. With `scripts/search`, least of five, cached:

| search, with a limit of 10 | ms | ms of CPU |
| --- | --- | --- |
| `rdfs:label "chlobenpra*"` | 4.5 | 4.5 |
| the same before any word file is built | 891 | 2,683 on one node |
| `rdfs:label "sulphe* kinase 7"` | 8.7 | 10.6 |
| `lg:title "placebo cardiac renal"` | 8.8 | 15 |
| `lg:title "cancer"` | 345 | 678 |

A node's files had 264 MB. That is 1.8 bytes for each triple of the whole graph, but 23% of this store, which has nothing but strings.

## What went wrong

- The first version wrote a file for pieces that had only IRIs. A test that damages any file of a replica found those.
- The same test showed that nothing scrubbed word files. Damage cost no answer, but the first search after it would have scanned.
- Building spent 44% of its time in the hash table, waiting for memory. Looking words up 256 at a time took it from 2.37 to 2.08 s for 30 million triples (one run each).
- Word files waited 20 s for merges, so as not to be built twice. But a large merge replaces indexed pieces, and with 70 MB of those waiting the first search above took 126 ms. Beyond 16 MiB they no longer wait. That change has not been timed.
- An update whose earlier operations have changed anything does not use the index, since its new terms are in no dictionary.

## Not done

A common word costs about a microsecond for each triple that has it, even with a limit, since all are scored. Keeping each string's length in the file would let a limit skip most. Gaps are varints; bit-packing them
would help stores of nothing but strings, such as the Mondo file at 17%.

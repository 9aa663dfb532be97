# The dictionary

**Problem.** The benchmark's graph has 0.17 terms a triple, of 43 bytes each. Their plain text is 7.35 bytes a
triple, and a B-tree in each direction would hold it twice: more than half of the whole budget of 24. An answer
needs up to 100,000 scattered terms, and each write looks up hundreds.

## What was chosen

- **Text once, by id**, in blocks of up to 256 terms. A block's common prefix is stored once, and the rest goes
  through FSST, so one term is read without touching its neighbours. Front coding and zstd would both have to
  decode from the start of the block. I did not build them here; [the index](index-format.md) measured what
  that costs a sparse reader.
- **One symbol table for each chapter** of about a megabyte. One for the whole file would be simpler, and as
  good while a megabyte spans many buckets. In a store of billions of terms it would be trained on one kind of IRI.
- **Ids by hash** is one more table in the index's own format: 40 bits of hash, and the counter. A candidate
  is always compared with the text, so a collision costs time and never an answer.
- **Blocks end where counters jump**, so their keys take no bits, and finding a term is a subtraction.

`measure build` on 100 million triples, one of two shards: **25.1 bytes a term** in all, or 4.27 a triple. That
is 58% of the plain text. An entropy coder for long literals is probably the next saving.

## Speed

`measure read`, on a quiet 8-core virtual machine; ns a term, for IRIs drawn at random.

| | one seek at a time (5391558) | in groups, with prefetching (6fdbe16) | dealt by bucket, UTF-8 checked once (2e86e78) |
| --- | --- | --- | --- |
| terms of 100 ids | 455 | 282 | 287 |
| terms of 10,000 ids | 295 | 178 | 164 |
| terms of 100,000 ids | 208 | 147 | 106 |
| ids of 200 terms | 1,353 | 635 | 612 |

The executor used to ask for 4,096 sorted ids at a time, to notice huge terms early. Consecutive ids are in
different buckets, so each of those calls visited every block again. Now it makes one call with a limit in bytes.

## Two ids for one term

A bulk load builds its dictionary while writers go on numbering terms, so both can number the same one. The id
that the store had first must stay the term's id for ever. Look-ups read no commits, so the rule lives in the
order of things: runs are searched oldest first, and a merge keeps equal hashes in order of age. That is why a
merge merges the hash tables, rather than hashing the terms again. Reversing that one comparison fails
`tests/store/histories.rs`.

# Filters on text, where the text is

**Problem.** `CONTAINS`, `STRSTARTS` and `REGEX` cost 200 to 400 ns a row. Each row's term was asked for, decompressed, copied twice, checked as UTF-8 and evaluated, and nearly all were then dropped. The target was a tenth.

## What was built

1. **Clues.** A filter gives a few bytes that any passing term must hold. The shard looks for them in the FSST codes, in storage order, with shift-or: a symbol of up to eight bytes is one shift and one or.
   The evaluator sees only the survivors, so no rule of SPARQL is written twice. Rows of a large join now go to their text for this.
2. **One batch for a slice.** A batch touches every bucket of the dictionary, and a slice began with batches of 512 rows.
3. **The word files.** A filter that spells the start of a word, without `STR`, implies a [search](search.md), and the planner may start from that.

CPU milliseconds on one node with 30 million triples and 711,576 labels, least of four, on a busy machine where runs vary by a third. The first column is from the same minutes as the last.

| filter | bca937f | with 1 | with 2 too | with 3 too |
| --- | --- | --- | --- | --- |
| `CONTAINS(LCASE(?label), "chloben")` | 168 | 54 | 46 | |
| the same with `STR` | 191 | 55 | 52 | |
| `REGEX(?label, "^Chlo.*(mab\|nib)$")` | 315 | 64 | 61 | |
| `CONTAINS(LCASE(?synonym), "bensäure")` | 234 | 55 | 45 | |
| `STRSTARTS(?label, "Chloben")` | 157 | 59 | | 1.0 |
| `CONTAINS(LCASE(?title), "cardiac renal")` | 199 | 70 | | 5.6 |
| `CONTAINS(?abstract, "cardiac renal")` | 32 | 24 | 20 | |
| `CONTAINS(STR(?o), "chloben")` on all triples | 1,216 | 436 | 553 | |

## Why a substring misses the tenth

The estimate was 35 ns a row, and it is 65 to 75. By its count of instructions, matching should be under 10 of those. The rest seems to be finding the term: a predicate's objects come in the order of their counters and the dictionary is in the order of buckets, so a batch of
65,536 rows has 32 terms in each block that it visits, among other predicates' terms, and nearly each is a miss in the processor's caches. Change 2 is within the noise. Long texts are bound by the bytes themselves.

Two ways remain, and neither was built. Scanning the word files' vocabulary for a substring would read 2.6 million words here, in an estimated 25 ms, but cannot serve `STR`. Reading a predicate's objects in the dictionary's order would need another ordering.

## A trap

The first clues for the flag `i` used Unicode's case folding. XPath's variants differ: `ı` matches `I`. They now come from the table that the matcher uses. Where a variant is longer than its letter, as the Kelvin sign is, any term that has its last byte is kept.

## Young runs

Sifting sought every term in every run of the dictionary, also those that it had found. In a young run that is a binary search, since its blocks are full of gaps.
After 2 million written triples that took 6% of the CPU of eight varied mixes, and a fifth of one. It was nearly all that the writes cost the queries. Found terms are now left out.

# A cache of plans

**Problem.** Parsing and lowering were 6% of a short query's CPU, and their share grows as the engine gets cheaper.

**Options for the key.** Only the last was built.

| key | verdict |
| --- | --- |
| `shape()` | Unsafe: it leaves out filters. |
| The exact text | Constants are drawn from millions of entities, so most queries would miss. |
| The syntax tree without its constants | Every query would still be parsed, and that is the larger part. |
| The text, with placeholders for subjects and objects; the base; the protocol's dataset | A hit splits the text into tokens, reads the prologue and the arguments, and copies the table of constants. |

**Why it is safe.** Three checks do the work, and none trusts the guess of which tokens are subjects and objects.

1. The key itself is what gets parsed and lowered, so no stored plan has seen an argument.
2. A placeholder is an invalid IRI, which the parser accepts only as a triple's subject or object, outside `SERVICE`. So predicates, graphs, `VALUES` and expressions,
   whose values the parser and lowering do look at, can never be parameters. A wrong guess fails to parse, and the query goes the old way.
3. Lowering asks of a subject or object only whether it equals another constant. Equal arguments share a placeholder, and an argument that equals another constant is refused.

A test compares the plan or the error with that of the uncached query, for 21 templates, 441 pairs of awkward terms, and three settings of base and dataset.

**Gain.** In `perf record` of look-ups and stars at 500 queries/s, on [the same cluster](thin-shell.md), the functions of the parser, of lowering and of the cache had 2.2% and 2.1%
of the samples before, and 1.1% and 1.2% after. That leaves out their allocations. The machine was too busy to show so small a change in a query's whole CPU.

**What remains.** The rows of `VALUES` and the constants of filters are part of the key, so such queries mostly miss, and pay for a second pass over their tokens.
A hit still parses its prefixes and copies every constant twice, and `shape()` is computed each time. An entry is weighed by what its parser reserved, not by its real size.

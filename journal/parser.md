# Guarding the SPARQL parser

Times are the fastest of 300 runs of `cargo run --release -p hexad-sparql --example parse_speed`, on one core of
a shared machine. Under heavier load every figure was up to twice as slow, in about the same proportions.

## The problem

We feared one thing from spargebra: that `10 - 3 - 2` would be 9. That is fixed in 0.4.8, the newest release for
which oxttl and oxrdfio are published too (the Oxigraph crates pin each other exactly). Reading its grammar, and
then trying what we had read, turned up others:

| request | bare spargebra 0.4.8 |
| --- | --- |
| 1,000 nested brackets, 2 KB | overflows a 2 MiB stack, which ends the process; 500 pass |
| `!(!(!(…)))` | doubles with each level: 0.2 ms at 8, 2.2 ms at 12, 34 ms at 16 (under load), so days at 40. Nested `REGEX`, `SUBSTR` and `REPLACE` are parsed twice too |
| a long prefix, used often; `,` after a long subject | copies it each time, so the tree grows with the square of the text |
| `?s :p +1` | the path `:p+`, and the object `1`: a wrong answer |
| `sameTerm(?a, -1.50)` | computes `-(1.50)`, which is `-1.5`: a wrong answer |
| `?s ?p - 1` | the integer `"- 1"` |
| `:a.b.c`, `TRUE`, `CONCAT ('a')`, `GROUP BY (?a AS ?b)`, `(SUM(?x) AS ?s) (?s * 2 AS ?t)`, `PREFIX` after `;` | refused, though valid |
| `{ ?s ?p ?o ?x }`, where `?x` is at column 18 | "error at 2:26: expected OPTIONAL" |

## Options

1. **Count brackets, and parse on a huge stack.** This stops neither the doubling nor the copying. And a counter
   can be fooled: in `?a <x:'> …` it sees an IRI where the parser sees less-than and the start of a string, and from
   there the two disagree about every bracket.
2. **A parser of our own.** Linear, and exact in its errors. But the grammar, the scoping rules and the
   translation to algebra are not our idea, and are what a library is for. Not built.
3. **Tokenise, bound, and write the tokens out again in a form that has one reading.** Chosen. With every IRI
   absolute, every literal in full and one token to a line, the misreadings above disappear, the bounds hold for
   the text that is really parsed, and spargebra's line number is the index of the token at fault.

It is less thin than we hoped: about a thousand lines, which option 2 would not have exceeded by much. If the guard
has to learn much more, option 2 is the next step, and the tokeniser is already there.

## What it costs

| | bare | guarded |
| --- | --- | --- |
| a star of seven patterns | 5.5 µs | 9.6 µs |
| `VALUES` of 200 IRIs | 35 µs | 84 µs |

| `INSERT DATA` of 500 triples | triples/s |
| --- | --- |
| bare spargebra | 1,330,000 |
| oxttl's Turtle parser, on the inside of the braces | 1,180,000 |
| guard, then spargebra | 730,000 |
| **from our tokens straight to quads** (`parse/data.rs`) | 1,820,000 |

We had guessed that spargebra would be several times slower than oxttl on data, and meant to hand data blocks to
oxttl. It is no slower. What is slow is parsing twice, and since the guard has to find the end of the block anyway,
the quads are built right there. That path gives up at anything unusual, and a property test holds it to the full
grammar.

## Bugs that tests found

- `DESCRIBE` with 100,000 IRIs overflowed the stack. Each IRI becomes one `BIND`, so it is a chain with no
  operator to count. The test tries every way of repeating or nesting that we could think of, at sizes on both
  sides of every limit, on half the stack that a request gets.
- 50,000 rows of `VALUES` such as `(<a> -1)` were refused, because each `-1` was counted as a subtraction.
- The W3C's three CSV tests failed: spargebra sorts the columns of `SELECT *` by name. They now keep the query's order.

`crates/sparql/fuzz` ran 2,932,041 inputs in ten minutes on one core, starting from the W3C's queries, with no panic
and no input over five seconds; and 921,316 more in another ten, after the limits on expressions were added.

## What is refused although it is valid

More than 64 nested brackets, 4,096 operators and clauses, 1,024 variables, or about a dozen nested negations; and a
tree deeper than 128 once `UNION`, `||`, `&&` and `|` are balanced, such as 130 `OPTIONAL`s in a row or a `DESCRIBE`
of as many IRIs. `\u` escapes work only in strings and IRIs.

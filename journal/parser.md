# The SPARQL parser

Times are the fastest of 300 runs of `cargo run --release -p hexad-sparql --example parse_speed`, on one core of
a shared machine.

## The problem

The parser is the first code that a stranger's text reaches, and every short query pays for it. The obvious choice
was spargebra, whose algebra types we use. Reading its grammar, and then trying what we had read, turned up these:

| request | spargebra 0.4.8 |
| --- | --- |
| 1,000 nested brackets, 2 KB | overflows a 2 MiB stack, which ends the process |
| `!(!(!(…)))` | doubles its time with each level, so takes days at 40. Nested `REGEX`, `SUBSTR` and `REPLACE` do too |
| a long prefix, used often; `,` after a long subject | copies it each time, so the tree grows with the square of the text |
| `?s :p +1` | reads the path `:p+` and the object `1`: a wrong answer |
| `sameTerm(?a, -1.50)` | computes `-(1.50)`, which is `-1.5`: a wrong answer |
| `:a.b.c`, `TRUE`, `CONCAT ('a')`, `GROUP BY (?a AS ?b)`, `PREFIX` after `;` | refuses them, though they are valid |

## The first choice: guards around the library

We split the text into tokens, bounded from those what spargebra would need, and wrote them out again in a form that
it could read in only one way. A last pass balanced long chains. We reasoned that a grammar is not our idea, and is
what a library is for. The guards came to 1,315 lines with the tokeniser, and are in 04a5ad8.

That was a wrong guess, because a guard cannot put back what the library throws away. These were found later:

| request | what happened | why |
| --- | --- | --- |
| `MOVE :a TO :b` with `using-graph-uri` | both graphs were lost | spargebra rewrites `MOVE` as an `INSERT … WHERE`, which then took the dataset |
| two operations, each with its own `BASE` | `IRI("x")` used the last base in both | it keeps one base for a whole update |
| `GROUP BY (LCASE(?l) AS ?l)` | rows were lost | it binds `?l` a second time, which we ran as a comparison |
| `ASK { … } HAVING(COUNT(*) > 1)` | refused | it allows aggregates only under `SELECT` |
| 16 nested `REPLACE`s | refused | our bound on its backtracking |
| `DESCRIBE` of 200 IRIs | refused | it makes each a `BIND`, so a chain 200 deep |
| a variable missing from `GROUP BY` | reported at the end of the query, without its name | it checks the finished tree, which has no positions |

## Options

1. **More guards.** Each row above needs another rewrite of the tokens, and two need a type that spargebra lacks.
2. **A parser of our own,** which still produces spargebra's algebra for queries. Chosen. It is recursive descent with
   one token of lookahead, on the tokeniser that we had. Updates get a type of their own, with one operation for each
   that was written.

We expected it to be smaller than the guards. It is not: about 2,400 lines against 1,315. But it is one mechanism and not
four, it checks each rule where the token is at hand, and it reads queries more than twice as fast:

| | spargebra | guarded spargebra | ours |
| --- | --- | --- | --- |
| a star of seven patterns | 9.8 µs | 18.1 µs | 7.5 µs |
| `VALUES` of 200 IRIs | 68 µs | 161 µs | 65 µs |
| 12 nested negations | 2.6 ms | 4.3 ms | 4.3 µs |
| `INSERT DATA` of 500 triples, in triples/s | 700,000 | 1,010,000 | 960,000 |

The guards had a second parser for plain data blocks, which is the 1,010,000; a block with one `[]` in it fell to 340,000.
Now all data takes one path. The machine was busy: a quieter run had every figure about 30% better.

spargebra's parser stays in the tests. The differential fuzzer parses each request with it for the reference, and the
cluster parses the same text with ours, so the two are compared on every generated request. Once we also gave both 400,000 mutations of
the W3C's queries and updates, and read the shortest example of each kind of disagreement. None was a mistake of ours.

## Where we go beyond the specification, or choose within it

- `HAVING` sees the aliases of its `SELECT`, as in Jena. By the specification they are unbound there, and the answer
  is silently empty.
- `GROUP BY (f(?a) AS ?a)` groups by the new value, and its aggregates read the old one.
- A variable that is neither grouped nor aggregated is refused inside `COALESCE` and `BOUND` too.
- `DESCRIBE <a> WHERE { … }` describes `<a>` even if the pattern has no solution, as section 16.4 says.
- Another store's magic predicate, such as `text:query` or `bif:contains`, is refused in a pattern, because it would
  match nothing and look like an empty result. It is allowed in data, and inside `SERVICE`.

## What is refused although it is valid

More than 128 nested brackets; more than 4,096 operators and clauses; or a tree deeper than 1,200 once `UNION`, `||`,
`&&`, `|` and `/` are balanced. The planner also refuses more than 2,048 variables, and patterns that depend on each
other more than 160 deep. `\u` escapes work only in strings and IRIs.

A parser without backtracking can still be quadratic. In `true-1true-1…` each word looked ahead to the end of the text for
a colon, which would have made it a prefix; the tokeniser now remembers that there is none.

Raising the depth from 128 was more than changing a number. The coordinator recursed through about 10 KiB of stack for
each `OPTIONAL` or `BIND` in a row (in a debug build), so 900 of them ended a node; it now walks such a chain in a
loop. `explain` copied the whole description below each operator, and took 16 s for a chain of 1,190.

The test of hostile texts runs on 1 MiB of stack, an eighth of what a node's threads have. For a while it allowed 4 MiB, on the guess that
chains of 1,200 needed it. Measured in the dev profile, cloning or printing such a chain takes only 431 KiB. What passed 1 MiB was a shape that the
test did not have: 126 subqueries, each in an `EXISTS` in the `ORDER BY` of the one before, took 1,165 KiB to parse. Keeping the frames that
apply clauses and read a group's elements out of that recursion brought it to 846 KiB, and no limit had to be lowered.

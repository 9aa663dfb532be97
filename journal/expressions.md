# Values and expressions

## The problem

Terms must come back exactly as they were stored, and yet `01 = 1.0e0`. A filter on a number runs once for each
row of a join, so it cannot afford a string. And a stranger writes the expression.

## Why not spareval's evaluator

It is the obvious library, and is our oracle. But it turns every operand into a value, so `STR(1.50)` is `"1.5"`
and `MAX` of `01` is `1`; `false < true` is an error; and without a feature flag dates do not compare.
`tests/tests/differential/departures.rs` shows each of these. So the evaluator is ours, and the datatypes are
oxsdatatypes'.

## Decisions

**A value keeps its spelling until an operator needs its meaning.** An inline id becomes a number or a date by
arithmetic alone, and `COALESCE`, `IF`, `MIN` and `SAMPLE` hand back the id that they were given.

**Numbers have a fast form and an exact one.** Integers of 128 bits and decimals of 18 fraction digits are plain
machine words. At first that was all: a longer number made `SUM` unbound, and `0.0000000001 * 0.0000000001` was 0.
XPath allows that, but nobody who reads the answer can tell. Using `bigdecimal` for everything would allocate in every
filter, so an operation that does not fit exactly is done again with it. Operands of over 1,000 digits get a 422, since
multiplication is quadratic. A quotient that never ends keeps 18 fraction digits, as in Oxigraph, or more if it is small.

**Dates and durations have XPath's arithmetic.** Jena and Oxigraph both refuse to subtract a date without a time zone
from one that has a zone. XPath supplies an implicit zone, and we use UTC, because `NOW() - ?born` is the commonest use.
Comparisons keep XML Schema's partial order, which the W3C's tests expect. We use oxsdatatypes' parser and timeline, but
not its comparison or general addition of durations: they step through the days a month at a time, so
`"P146097000000000D" > "P1Y"` would hold a thread for hours. It also refuses `--02-29` and accepts `P1YT`.

**Numbers sort by their decimal digits.** The usual key, a double, makes 2^60 and 2^60 + 1 tie, and a double with
the exact value after it stops `1` and `1e0` from tying, so that the next key is ignored. A double's shortest spelling
lies within its own rounding interval, so one key of digits agrees with `<` for every pair of types. A property test
checks that, and that no key is a prefix of another.

**`BNODE("a")` is the same node throughout a solution**, though each `BIND` is a separate operator, perhaps on another
shard. The parser binds a hidden variable to a fresh string below each run of `BIND`s that needs it, and the label is
a hash of both. The engine knows nothing of this. Anywhere else, as in a `FILTER`, the evaluator draws one number for the row.

**An unbound value makes `SUM`, `AVG`, `MIN`, `MAX` and `GROUP_CONCAT` unbound**, as in Jena and Oxigraph. Other
stores skip it. `GROUP_CONCAT` takes IRIs and numbers as well as strings.

**An unknown function is a 400.** The specification makes it an error in each row, which is an empty answer with no
hint of why. So is a wrong number of arguments, and a constant [regular expression](regular-expressions.md) that is invalid.

## Against Jena and Oxigraph

The fuzzer draws few unusual values, so we also ran 32,706 expressions, which apply the operators and most functions to about
110 edge values, on hexad, Jena 4.5 and Oxigraph 0.5. In 463, hexad agreed with neither. Three were changed: `P1YT` was taken
for a duration, the float 0.000001 was spelled with an exponent, and `xsd:decimal` of a float dropped digits that both keep. The
others that we read are extensions, longer quotients, or places where the two depart from the specification (NaN, `<` on invalid literals).

## Limits: the first version was not enough

It bounded each string (4 MiB) and each automaton (2 MiB), and we took an automaton's linear time for safety. Reading
the operators that call it showed three ways round:

- Linear means pattern times text. `[AB]{5000}C` on a megabyte is five billion steps, and `REPLACE` with
  `.*[^A]|A` searches to the end of the text for every match.
- A task gave way only between batches, so 65,536 costly rows held a thread that could not be cancelled.
- Each `FILTER` has its own evaluator, so a thousand of them held two gigabytes of automata that nobody had reserved.

Now every byte read, built or searched is charged (`eval/work.rs`). One row may spend about a second's worth. Between
rows the evaluator presents a toll, at which the task gives way and reserves what the automata hold. A limit ends the
query with a 422 even inside `COALESCE`, since absorbing it would change the answer silently.

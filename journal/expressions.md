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

**Decimals multiply in 256 bits.** oxsdatatypes gives no product when it needs more than 18 fraction digits, which
would leave `(1/3) * (1/3)` unbound. We cut the digits off. Integers have 128 bits. Longer numbers still compare and
sort exactly, by their digits, but arithmetic on them is an error.

**Numbers sort by their decimal digits.** The usual key, a double, makes 2^60 and 2^60 + 1 tie, and a double with
the exact value after it stops `1` and `1e0` from tying, so that the next key is ignored. A double's shortest spelling
lies within its own rounding interval, so one key of digits agrees with `<` for every pair of types. A property test
checks that, and that no key is a prefix of another.

**`BNODE("a")` is the same node throughout a solution**, though each `BIND` is a separate operator, perhaps on another
shard. The parser binds a hidden variable to a fresh string below each run of `BIND`s that needs it, and the label is
a hash of both. The engine knows nothing of this.

**An unbound value makes `SUM`, `AVG`, `MIN`, `MAX` and `GROUP_CONCAT` unbound**, as in Jena and Oxigraph. Other
stores skip it. `GROUP_CONCAT` takes IRIs and numbers as well as strings.

**An unknown function is a 400.** The specification makes it an error in each row, which is an empty answer with no
hint of why.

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

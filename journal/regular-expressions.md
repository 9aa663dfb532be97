# Regular expressions

## The problem

SPARQL's regular expressions are XPath's. We rewrote a few spellings and gave the text to Rust's `regex-syntax`, which is
another language that only looks the same. `[^a-z-[0-9]]` matched `1`, because the two negate and subtract in a different order.
`\p{IsBasicLatin}` was an error in every row. `\w`, `\s` and `.` were Perl's, and back-references were refused. `^\w{1,50}$` got a 422, since an
automaton over bytes holds a copy of all of `\w`'s UTF-8 sequences for each repetition.

## Options

| option | what we found |
| --- | --- |
| Rewrite more of the text | Each difference needs to know where it stands (in a class, under `i`, under `x`), which is a parser. |
| `fancy-regex` for back-references | Read, not built. It limits the number of backtracks in one search, not the work, and does not report what a search cost, so a row could not be charged. It has the same large automata. |
| Raise the automaton's limit | It only moves the refusal, to `\w{1,500}`, and every task would build and hold megabytes. |
| Map the text to a small alphabet first | Keeps automata small, but back-references would still need a second engine. Not built. |
| Our own parser, the library's automaton where it is cheap, and our own backtracker for the rest | Chosen. |

The backtracker reads characters, so repetitions share one set. It remembers which choice it has tried at which position, so without
back-references it is linear, like an automaton. It is charged for each instruction, so any pattern stops at the row's limit.

That also mends a wrong guess. We had charged the automaton's worst case in advance at a nanosecond a step, which refused harmless
searches of long texts, and its slowest engine is several times slower than that. Now the automaton runs only if the row could afford sixteen times the estimate.

## Measured

The evaluator alone, in a release build, on a label of 23 characters. Each figure is the best of 30 rounds, on a busy machine.

| expression | before | after |
| --- | --- | --- |
| `REGEX(?s, "kinase")` | 283 ns | 288 ns |
| `REGEX(?s, "^\\w+$")` | 317 ns | 329 ns |
| `REPLACE(?s, "in", "x")` | 505 ns | 595 ns |
| `REGEX(?s, "^\\w{1,50}$")`, by the backtracker | refused | 796 ns, and 23 µs to compile |

## Checked

A property test compares the two matchers. We also compared `REGEX` and `REPLACE` with Python's `re` on 12,000 random pairs of pattern and text,
with and without back-references. Ten differed, all in `REPLACE` with a loop whose body can match nothing, as in `((a*)|b)+`, where engines
disagree about a last, empty round.

## Strict, but not needlessly

XPath has no `\b`, `(?i)` or `\/`. Jena and Oxigraph both take them, with one meaning, so refusing them would only break queries that
people already have. Where XPath gives a pattern a meaning, that meaning wins, even the surprising one that `\w` does not match `_`.

An invalid pattern in the query's text is a 400. One that comes from the data is an error in its row, so that one bad value does not fail the query.

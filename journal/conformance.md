# How we know that the answers are right

Counts are from a 32-core machine that was shared, and often overloaded.

## The W3C's suites

`HEXAD_RDF_TESTS=… cargo test -p hexad-tests --test w3c -- --ignored --nocapture` runs every test of SPARQL 1.0 and
1.1 except entailment, over HTTP, on six nodes and four shards: **1,035 pass and 2 are skipped**. Both skips expect a
stored double back in another spelling (`0E1` as `0.0`, `1.0E6` as `1.0e6`), while their neighbours on the same data
expect it unchanged. Stored terms are compared exactly; only numbers computed under `AS` are compared by value,
because the suite spells those three ways.

The first run failed six tests, none of them in the planner or the joins. That says more about the suite than the engine: its
graphs have a handful of triples, and it missed everything below.

## The oracle

The plan was to compare with spareval. Reading it showed that it would disagree with a correct engine on a good
part of the queries, and that no library can say when several answers are right, as when a `LIMIT` cuts through a tie.

| option | what is wrong with it |
| --- | --- |
| generate only what spareval gets right | leaves out odd spellings, `GRAPH` around anything but triples, and paths with duplicates: where a distributed engine is likeliest to go wrong |
| pass if either of two oracles agrees | passes an engine that shares a library's mistake |
| **the specification, word for word, checked by the libraries** | a thousand lines of our own that could be wrong; hence the check |

The reference notes when a query comes near something that a library is known to do differently. Everywhere else the
library must agree with it: spareval on about 70% of the queries, and Jena on about 82%. `departures.rs` lists each
excuse with its section of the specification and an example, and a test fails if the library gets the example right.
That test has already removed two excuses that we had assumed and were not true.

The libraries' departures that matter most: spareval loses the spelling of a literal in any expression, merges the
duplicates of `a|b`, keeps those of `FROM <g> FROM <h>`, and binds `?g` inside `GRAPH ?g { }`. Jena 4.5 removes too
much in `MINUS` when a variable is unbound, and does not substitute into a nested group of `EXISTS`.

Jena was chosen over rdflib as the engine with a parser of its own, since Debian has it and it can take the whole
generator. rdflib was not tried. Debian's package does not start as it comes; `Jena.java` says why.

Not generated: `RAND`, `UUID`, `NOW` and `BNODE`. `MINUS`, subqueries and `BIND` to an outer variable inside `EXISTS` were left
out at first, which [hid wrong answers](exists.md).

## Small graphs never meet large plans

The first 3,000 queries found one bug, which was suspiciously few. With a few hundred triples every join is a
broadcast, no exchange has a relay, and no `LIMIT` is capped, because each of those waits for thousands of rows. Larger
graphs would make the reference too slow. So the setting `scramble_plans` multiplies statistics and thresholds by
random factors, and `operator_bytes_max=256` with `batch_rows_max=4` makes everything spill and split. Hubs form at
eight entries and deltas are flushed five times a second, all through the run.

## Bugs found

| found by | bug | why it was there |
| --- | --- | --- |
| the fuzzer | `FILTER EXISTS { ?b :p* ?a }` was false when `?a` was not in the graph | In no steps a *constant* reaches itself, but a *variable* only ranges over the graph's nodes. `EXISTS` turns variables into constants, and the path operator did not know. `(:p*)+` had the same fault, since each step starts from a constant. |
| reading the code again | half of that fix had gone | The function was rewritten for another reason. A bug may need one join order of several, so each case in `cases.txt` runs twenty times under scrambled plans. |
| hostile queries | 2,000 `FILTER`s after an `OPTIONAL`, 900 computed aggregates, or 1,500 blank nodes in a template overflowed the stack and ended the node | The parser bounds depth and balances `&&`. The planner then made one level of each conjunct, argument and blank node. Plans now know their depth, and long runs of filters merge. |
| hostile queries | thirty nested `GRAPH ?g` took 245 MB in five seconds on a node with 128 MiB | each graph added a branch of work still to do, and nesting multiplied them with nothing reserved. Beyond 64 they are now run. |
| the fuzzer, after more than 200,000 queries | `?a :p ?u { SELECT ?u {} GROUP BY ?u }` left `?u` unbound | A grouping gives a column for each key, even one that no row binds. The coordinator did not know of that column, so it had the next pattern bind `?u` afresh, and the pattern found the column there and left it alone. |
| the fuzzer | `xsd:decimal` of the float 2^59 was 576460750000000000 | The cast went through the shortest spelling, so that 0.1 would stay 0.1. Whole numbers are now exact. Fractions take the shortest spelling of the double, where XPath would keep 18 digits of the binary value. |
| the fuzzer | `FROM NAMED` of a graph without triples; `=` on dates | the reference was wrong, and the engine right |

One run also got a 503, when the machine's load was over 200 and the log lost its leader. For a while the harness
therefore sent such a request again. That [could hide a bug](independent-check.md#a-test-that-was-too-kind), and it no longer does.

## The long run

At 5967adc, `HEXAD_FUZZ_QUERIES=6250 cargo test -p hexad-tests --test differential -- _node spilling`, with
`HEXAD_FUZZ_SEED` at 20000, 20100, 30000 and 30100, found no difference in **100,687 queries and 11,479 updates**: a
quarter each on 1, 3 and 12 nodes and spilling. Half the answers had rows, and 72,279 were also put to spareval. A
further 4,343 queries were generated but not run, as too large for the reference or left open by the specification.

These are mostly the seeds on which the last two bugs were found, so the run shows that those are fixed, not that no
more remain: the last one needed over 200,000 queries. At f3ccd93, with `HEXAD_FUZZ_QUERIES=2000` and `HEXAD_JENA` set,
6,732 of the queries on clusters were also put to Jena, with no difference. New seeds still turn up a new departure
of Jena's now and then, mostly in the spelling of a number.

## Repeatability

Graphs and requests follow from the seed alone. Plans, and when hubs form and runs are compacted, do not. So a run
that fails only sometimes has found a real bug, which needs one plan of several.

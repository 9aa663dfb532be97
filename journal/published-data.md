# Data as it is published

Real datasets come as JSON-LD, in xz or bzip2, as folders, and with a few bad IRIs in a million. Each of those stopped a load.

## Turtle: a reader of our own after all

`--lenient` needs a parser that can go on after an error, and the scanner around `oxttl` had made Turtle 27% slower than the library alone.

| | for | against |
| --- | --- | --- |
| Keep the library, and use its recovery | No new grammar. | As I read it, it skips to the next dot after one bad IRI, keeps the first half of a broken statement, and does not stay inside a TriG graph. It wins no time back. |
| The library without its checks, and ours afterwards | One check of each IRI instead of two. | A quad does not know its line. Prefixed names, which most files use, gain little. |
| **Our own lexer and grammar** | Counts its memory exactly, knows every position, and allocates nothing for a triple. | 900 lines that are not our idea. |

The scanner had grown to 450 lines, was half a lexer already, and had just gained a second workaround for the library. So it was replaced. The library stays as the oracle: a test compares the two on about 18,000 documents that are
one edit away from rich ones, and on 20,000 random sequences of tokens. The W3C's Turtle and TriG suites were not run again; the data of its SPARQL suite is.

User CPU seconds of `hexad load --threads 1` up to the end of parsing, for 1.5 million triples, the median of five:

| | 04a5ad8 | with the scanner | now |
| --- | --- | --- | --- |
| prefixed names | 2.39 | 2.04 | 0.74 |
| full IRIs | 2.16 | 2.53 | 0.81 |

The host was busy, and the first two columns are within its noise of each other.

## JSON-LD: the library, in pieces

The library has since been replaced by a reader of a subset: see [D1](bugs/d1-json-ld-subset.md).

Expansion is 5,000 lines, and is not worth writing again. But `oxjsonld` holds the whole top object, and then all its quads, and its streaming mode refuses keys in an order that published files use.
So the document is cut between the members of its top array or `@graph`, and each piece is parsed with the context repeated. A key after `@graph` can change its meaning, so the first 16 MiB are kept as text until the end is seen.

For each piece a bound on memory and work is computed first, from the lengths that terms can expand to and the number of times that contexts are applied. The test with a counting allocator doubles thirteen hostile documents until they are refused. It proved me wrong twice:
a node without `@id` buffers all that is inside it, at about 600 bytes for each value and level, and a type's context keeps a copy of the one before it. The bound rests on how this version of the library works, so that test matters when it is upgraded.

The library drops invalid IRIs silently, as the specification says. Its lenient mode shows them, but I had not expected that it also gives out what is under keys that no context maps. So each piece is parsed twice: leniently to find problems, and strictly for the quads.

## What `--lenient` may not do

Leaving out a statement must not change any other. So a broken directive or brace still ends the load, and a Turtle statement's triples are held back until its dot. A file that is cut off is refused too, and so is an input
without one valid statement: with `--replace`, an error page that was saved as `.nt` would otherwise empty the graph.

At first any dot ended a statement. That stored `ex:Acme_Inc` for `ex:Acme_Inc. ;`, and took the text of badly quoted literals for triples. Now a dot counts only if what follows can begin a statement, and after an error only if it ends its line.
Refusing all bad syntax would be simpler and exact, but would leave `--lenient` of little use for Turtle. What remains is a guess: a damaged directive that is still valid, such as `PREFIX x: <f>` with junk after it, is applied.

# Reading and writing RDF: one reader, and one definition of a valid term

## The problem

There were two ways to read a document, the bulk loader's and the server's. Each worked around the same libraries in its own way,
and each had holes that the other did not. Trying them as a curator and as a hostile client would showed:

- `rdf:parseType="Other"` lost its triple without a word. An RDF/XML body with no element emptied a graph, and an empty `.gz` loaded.
- Valid RDF/XML was refused: `xml:lang=""`, a comment inside text, any encoding but UTF-8, an entity in single quotes.
- 234 kB of RDF/XML took a node of 1 GiB to 1,945 MiB. The estimate made before parsing knew about entities and about nesting, but
  not about their product: a long entity in a namespace, repeated at each level.
- `rdf:nodeID="a."` and `"x"^^rdf:langString` could be stored. N-Quads can spell neither, so a backup or a dump did not load again.
- RDF/XML output had raw carriage returns, and for some predicates and literals was not XML at all, with a 200.

Reading `oxrdfxml` found more of the first kind. It normalizes neither line breaks nor attribute values, drops white space before
a CDATA section, ignores attributes that are out of place, and refuses a relative `xml:base` and an empty XML literal.

## RDF/XML: the options

| | for | against |
| --- | --- | --- |
| Improve the estimate, and keep `oxrdfxml` | Little code. | Fixes only the memory, and only until the next product that nobody thought of. |
| Rewrite the XML into a plain form, and give that to `oxrdfxml` | Keeps the library's grammar. | Needs the whole XML layer anyway, and parses twice. The losses that are in the grammar, such as `parseType`, need a second grammar in the rewriter. |
| The `xml` crate underneath | Has encodings and a DTD. | From its source: it copies all namespaces in scope for each element, and does not expand entities within entities in attributes. |
| **Our own grammar, on `quick-xml`'s tokens** | Counts each byte before it is allocated. | About 1,100 lines that are not our idea. |

Only the last was built. It goes against the rule of using a library, because the budget is a promise and no parser that we found
lets its memory be counted. It passes all 166 tests of the W3C's RDF 1.1 suite for RDF/XML. The suites for Turtle (313), TriG (356),
N-Triples (70) and N-Quads (87) pass through the same entry point. Those were run once, by hand, and are not part of the test suite.

XML literals are now exclusive canonical XML, as the specification says. The library had copied every namespace in scope into them.

## Turtle: keep the library, and bound it from outside

This was later [replaced by a reader of our own](published-data.md).

`oxttl` loses nothing, and its state is simple: prefixes, a stack, and one token. A scanner bounds these for each piece of text
before the parser sees it. The old estimate could not be used for a bulk load, because it only grew: a thousand concatenated files
that each declare a base counted as one base a thousand times as long. Now the bounds are replaced by the parser's true sizes after each piece.

Memory is not enough. `@base <a> .` repeated after a long base holds little and takes quadratic time, and so does an entity that
expands to nothing. So work is counted too, and may be 64 MiB plus a thousand times the text's length.

A test with a counting allocator checks that no reader takes more than it asked for. It showed that my guess of 256 bytes for each
open bracket was too low: the parser took about 350.

## What it costs

Parsing alone, in a release build on one core of a busy machine, 1.5 million triples, the median of three runs:

| | the library alone | this reader |
| --- | --- | --- |
| Turtle | 1.06 s | 1.35 s |
| RDF/XML | 2.03 s | 2.34 s |

Turtle took 40% longer than the library until the scanner learned to skip the insides of tokens. What is left is spread over the scanner and a second check of
each IRI, which the library does not make for all that it builds from a prefix. N-Triples and N-Quads, which large loads use, are parsed as before.

## The memory of a bulk load's readers

Each reader could take 64 MiB whatever its thread's share was, each zstd window all of `--memory`, and in a restore each reader all of it too. With
`--memory 320MiB --threads 8`, eight files with lines of 24 MiB took 810 MiB to load and 731 to restore, and eight with windows of 128 MiB took 796.

Holding every reader to its share would refuse, on a machine with many cores, a backup that a smaller machine restores. A common pool can deadlock, since
readers grow while they hold what they have. So each has a small share, and one at a time may take half of `--memory`
([allowance.rs](../crates/load/src/input/allowance.rs)). The same inputs now take 233, 256 and 156 MiB. Only a file's first zstd frame is looked at, and one
window may still be as large as `--memory`, so that files made with `--long=31` load.

An export held the terms of a whole page of 32,768 quads, however long they were. It now writes such a page in parts: 117 MiB instead of 1,070 for the same data.

## Valid terms

`TermParts::check` is the definition: N-Quads can spell the term, and a strict parser reads it back. Documents, SPARQL's literals,
`IRI`, `STRDT`, `STRLANG` and the answers of `SERVICE` are all held to it. The libraries were not enough: `oxilangtag` accepts `x-a-`, which N-Quads cannot spell.

The alternative was to accept anything, and escape it on the way out. But a dump should load into any other store.

The one exception is a restore. A backup from before this rule may hold `"x"^^rdf:langString`, and keeping it is better than refusing the
backup or changing the data. Labels that such a backup misspells are renamed, which changes nothing in the graph.

## Writing

A format now gives back the exact terms or fails, and since an answer is finished before its status line, the client sees a 400.
RDF/XML is written by sixty lines of our own, one description for each triple, since the library's writer neither escapes nor refuses enough.
JSON-LD is written in the same way. The library's writer was exact, but it remembered every predicate of the current subject, outside the budget.

## The property test

`tests/tests/round_trip` sends awkward terms by every way in, and reads them by every way out. I had first made `a.` valid by adding a
suffix. The test then found that `a.._`, though valid, is refused by the TSV parser of `sparesults`. So labels from documents are now
reduced to ASCII letters, digits, `_` and `-`.

After that, 12,000 new seeds found no fault in hexad, and one in the test: it expected `rdf:li` in RDF/XML to be stored as written, where the syntax makes it `rdf:_1`.

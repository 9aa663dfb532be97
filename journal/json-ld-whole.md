# JSON-LD 1.1, whole

## The problem

[The subset](bugs/d1-json-ld-subset.md) refused FHIR's examples and Biolink's context, and took 167 of the W3C's 311 positive tests without options.

## The json-ld crate

Version 0.22 needs a newer Rust than ours, so 0.21.4 was tried. It would add 61 packages. It has no place to count work or to stop it, so the only bound would be on a document's size. That is not enough:

| document | size | the crate | hexad's own reader |
| --- | --- | --- | --- |
| an array of 100,000 small nodes | 9.7 MB | 1.6 s, 432 MB | 0.7 s, 42 MB with the example's own copies |
| 2,000 terms, and as many values of a property that has its own context | 72 kB | 0.6 s | 0.01 s |
| the same with 8,000 | 294 kB | 20.8 s | 0.06 s |
| a `@vocab` of 40 kB, and 4,000 keys | 87 kB | 12.7 s, 163 MB | refused for its expansion after 0.13 s |

These are CPU times of single runs, both at `opt-level = 1`. The crate copies the active context for each value, so a limit that lets schema.org's context in also lets one request hold a thread for minutes. It would also end the reading of long arrays in constant memory.

## What was built

The table of terms with its undo log stays. A null context begins a new generation of terms, and a context that does not propagate leaves a mark to go back to. Each costs its own size.
The one walk from JSON to quads is gone, since a map changes a node after that has been expanded. Expansion now follows the specification step by step into a small tree, whose memory is counted. A document that is held whole is therefore counted at up to twice as much as before; that is an estimate from the constants.

Of the manifest's 468 tests, 442 run and pass. 13 of them pass only leniently, because hexad refuses an invalid IRI where the specification drops it.
The other 26 are for JSON-LD 1.0, generalised RDF, `rdfDirection` or `expandContext`, and one has its input in another suite. The first run failed one test, in which a protected `@type` is defined again.

The RDF 1.1 syntax suites ran beside them for the first time. All 993 tests passed unchanged.

## Where the specification and the processors differ

Random documents were compared with jsonld.js and PyLD. No fault of the new reader was found that way, but these differences were:

| | the specification | the processors | hexad |
| --- | --- | --- | --- |
| a property's own context | applied once | applied twice | once |
| `@base` in a remote context | ignored | followed | ignored |
| `@propagate` in an array of contexts | ignored | the first one's counts | the first one's counts, since its author plainly means that |
| `"@list": null`; an array in a `@list`; `"@type": []` beside a top `@graph` | one meaning | another | refused, as before |
| `null` in a type's context | ends at the next node | reaches further in | ends there |
| a relative `@base` on top of another | resolved against it | otherwise, or an error | resolved against it |
| a link to a graph that has no statement | kept | jsonld.js drops it | kept |

The generator leaves those cases out. CI's 5,000 documents then give no fault. Of 10,000 fresh ones, nine still differ.
By reading, four have a `@set` in a `@list`, which hexad flattens as specified, and in four the processors apply a property's context at its key as well. The ninth (seed 205095) was traced later, by removing parts of it for as long as it differed.

It comes down to `{"@list": {"@language": "en"}}`. By step 18 the inner object expands to null, so the specification gives an empty list, as hexad did. Both processors give a blank node.
That is the case of `"@list": null` again, and a `@set` in a `@list` is that of an array. The refusals had looked at what is written, and now look at what it expands to. 7c73128f refused all of these documents too.

CI now compares 15,000 documents. Eleven differed: five had a `@set` in a `@list`, and in six the processors depart from the specification. One of those showed a new departure: they take a value with three keys for a node, and so end a context that does not propagate.
The generator was not narrowed for them. `compare.py` names the six seeds, and each one's core is a fixed case.
At first any third reading of them passed. Now a hash of each one's quads is pinned.

A second reader, who had not written the reader or the exemptions, has confirmed all six. Each seed was loaded, dumped and compared with jsonld.js 9.0.0 and PyLD 3.3.0, without telling blank nodes apart.
Each differs only as the specification's expansion algorithm demands: 7714 by step 13.4.6.2, 10756 by step 7, 12392 by step 8, 10706 by step 13.13, and 6041 and 10245 by step 13.12.

## The 13 tests that pass only leniently

One, e068, has a blank node as a property, which is generalised RDF. The other twelve demand that a statement with an invalid IRI or language tag is dropped without a word. They could pass by default if hexad only warned, but then a `PUT` that was refused would lose triples.
So they stay refused, and the runner demands each one's reason. `hexad load --lenient` at first refused wf01, wf02, wf03, wf05 and wf07, whose only statement is the invalid one, as it did any file that is mostly invalid.
That rule is against error pages and wrong syntaxes, which a reader of lines cannot tell from invalid statements. A document that fits its grammar to the end has shown its syntax, so it may now lose ten statements, whatever remains. One such record no longer fails a whole folder.
The rule stays for lines, for tables, and with `--replace`, where a graph would be lost. `w3c::lenient` runs the twelve through the command.

`@direction` used to be refused as RDF 1.2. The W3C's tests demand that it is dropped, so it now is, with a warning.

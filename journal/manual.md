# A manual in place of a diary

**The problem.** At bca937f the README and docs/ had 312 KB. The list of promises alone had 85 KB and about 390 commit hashes, the benchmarks were ordered by commit, and over half of the README
was caveats. No page led from an installation to a first answer.

**What we did.** The pages are now divided by reader: `using/`, `running/` and `internals/`. Runs and verdicts moved unchanged to [runs/](runs/README.md), and the
[old contract with its test names](promises-and-their-tests.md) here. The manual has the latest figure of each kind.

| way | size | |
| --- | --- | --- |
| move only the history out | 142 KB | It would have had no figures, no list of promises, nothing on testing and no tutorial, and the contract would still have been half test names. |
| **also rewrite the contract, the limits and the figures, and add those pages** | 167 KB | |
| cut to our aim | 125 KB | Not done. What is left is limits and rules that hold today, such as JSON-LD's subset and what a recovery can mend. We preferred to miss the aim. |

**The examples are run.** `tests/manual/run.sh` takes the blocks out of the tutorial and the recipes, and compares what they print with the page. They use the default port, as a reader would, so each page gets
a network namespace; rewriting the port would have tested other text than the reader sees. The two lines that install are not run. Links and their anchors are checked by lychee, offline, in 0.1 s.

**The obvious recipe changes data.** By default `pandas.read_csv` and R's `read.csv` take the symbol `NA` for a missing value, drop an accession's leading zeros, and skip blank lines, which an unbound
value in a single column can be. The recipes read text.

**Rereading the caveats found bugs.** Several warnings described a default that loses data, such as a `PUT` that empties a graph when curl cannot find its file. [The audit](defaults.md) has them all.

## The second cut

With history, search, bands and the rest, the pages had grown to 235 KB. Shorter sentences could not halve that, since nearly each states a rule that holds. The trouble was who had to read them:
someone who wanted to load a file met the names of `rsync`'s temporary files in the first table.

| way | |
| --- | --- |
| delete the corner cases | They are what the tests and the checker hold the product to. |
| move them to the journal | Nobody keeps the journal current. |
| **move them to a guide in the crate that implements them** | A page says what to do and what can cost data, and links to the exact rule. The links are checked, and the Debian package has the guides. |

The README and docs/ then had 153 KB, and the guides 93 KB. **So the total grew,** since a page sums up what its guide spells out. The aim of 125 KB is still missed: the promises, limits and figures
are 37 KB and were left word for word. To see that nothing was lost, we listed each old sentence of whose word triples under 60% were left anywhere, and read those; that found three lost facts.
One sentence was false: tokens were said not to be in backups, but those by files have them.

## The third cut

This time nothing was moved. What went was said twice, or was not needed: a query's route, which the engine's guide has in full; the checker's commands; the upgrade's table of messages, which say themselves what to do;
one of the tutorial's queries; tables that a sentence replaces. The README and the pages went from 150 to 141 KB, so **the aim is missed by 16 KB.** We read every page for more, and found rules, limits and steps that hold.

## A newcomer's first ten minutes

A model that had read only the README and the pages that it links to took ECO (`eco.owl`, 79,528 triples) from nothing to a data frame in two minutes by the clock. A person reads more slowly, and the wheel
was packed from a binary of 780f4d12 that was already built, so no compiling is in that time. Packing took 18 s, `pip install` with pandas 17 s, starting 1.3 s and the load 1 s. The browser was Chromium.

| stumble | remedy |
| --- | --- |
| The README did not mention the wheel, and its `cargo install` took the slow profile. | It names both. |
| `scripts/package` always made a release build. | It takes a binary. The trial needed that change first. |
| The tutorial named an ontology's file, but no place to get one, and said nothing of a port that is taken. | It does now. |
| Its `CONTAINS` found "Northwestern blot" for "western blot". | It uses `text:query`, as the search box does. |
| The workbench shows `obo:ECO_0000112`, which a query from Python cannot use, and the error gave no way on. | The error and the tutorial name `hexad prefix set`. |
| On a term's page, its parents and children were off the screen, below OWL's blank nodes. | The hierarchy comes first, and those last. |

## Input as people save it

We wrote small files again with other line ends, trailing blanks, odd paths and the like: five syntaxes of RDF, a query, an update, the cluster's file, a token and `ca.pem`. None was misread.
UTF-16 and Windows-1252 are refused as not UTF-8. Three refusals did not name their cause, and now do: a no-break space or a curly quotation mark in SPARQL was only an "unexpected character", and an empty
file given to `hexad update` got advice about `Content-Length`. Two remain: an empty `ca.pem` gives a TLS error, and an empty token is called unknown.

## The cut for 0.3.0

With reasoning, tables, SHACL and the audit, the README and the pages had 201 KB, against a limit of 160. Moving text beside the code had only made the total grow, so this time most pages were written again.

| part | before | after | what went |
| --- | --- | --- | --- |
| known issues | 20 KB | 12 KB | Issues with one cause and one remedy became one row. The links to their tests are now in [a list](bugs/open.md), so a fix that moves a test breaks no link. |
| the promises | 18 KB | 14 KB | No promise. What went repeated the pages on running a cluster, and the table of input that looks whole joined the known issues. |
| figures | 9 KB | 6 KB | [Ratios to bca937f](runs/against-bca937f.md), and internal targets. |
| all the rest | 154 KB | 123 KB | Rules that a crate's guide already had, messages that explain themselves, and links from every other word of the architecture. |

That makes 155 KB. The guides gained 2 KB, for a limited token's history and four rules of a recovery.

The first draft had 150 KB. We then listed the old sentences of whose word triples under 42% were left, and compared the promises by reading. That brought back 4 KB. **Two short forms had been weaker than the old text:**
one gave a keyed write a 504 after a cut of 20 s in place of 30, and one left out that a wait of 250 ms lasts only 10 s at a time. The list found neither, so read a contract's changes in full.

Every flag, setting and metric that the pages name was sought in the binary's help or in the source. About thirty examples outside the tutorial were run on six nodes, with one stumble: those with `:Specimen` need a prefix that no page mentioned.
The procedures for recovery and for several machines were reworded, and not run again by hand.

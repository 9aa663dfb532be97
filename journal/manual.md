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

# Rules that leave work out, or leave it until last

**Problem.** Of 33 queries in the manner of the SIB's examples, several did far more work than their answers needed. Each rule below removes one kind of that work.

Figures are the CPU of two nodes in ms, on 10 million triples unless they say otherwise, without LTO and on shared cores, with the binaries in turn. Each rule bears only on its own query, so its figure is its gain by itself.

| rule | before | after |
| --- | --- | --- |
| `FILTER(?a = "text")` is a join with constants; at 100 million | 1,149 | 0.8 |
| the same with `IN` | 1,428 | 0.5 |
| Group, and then join the label | 163 | 64 |
| Text that only the answer reads is made while it is written | 1,188 | 480 |
| `DISTINCT … LIMIT 100` on a chain begins with as many values as the estimate needs | 46 | 5.3 |
| the same with `order=any`, unchanged | 7.2 | 7.4 |

## Strings in a filter

A string, with or without a language, equals only itself. Other literals equal terms with other spellings, and a language tag in a variable is compared whatever its case, so those keep their filter.
A `VALUES` changes the order of a query's pages, which nodes of two versions must agree on. So this one is marked, and the order ignores it. The later rules for `OPTIONAL` and for `STR` are simply not used under a page.

## Labels

A rewrite of the plan would have let the join order decide. But an estimate of a nested grouping asks for the count of each constant, which is a round trip more for every small grouped query.
So [the planner](../crates/exec/src/planner/labels.rs) does it, and only for patterns whose statistics every node has. A grouping that starts from a constant still joins its label first.

## Projected text

The entry node now evaluates these expressions on one core, so the wait fell only from 547 ms to 439. They are evaluated once for each different term in a piece.
Expressions that give numbers stay on the shards, since numbers need no ids. So do those of a `DISTINCT` or of a page, whose order reads them.

## Rows after merging: not kept

The cost of a join order counts every path, although rows that differ only in dropped variables are merged before the next hop. [A variant](variants/merged-rows.patch) counts at most the product of the remaining variables' domains.

**That alone changed nothing** for `COUNT(DISTINCT)` along four hops: 1,276 and 1,282 ms. The model was right in a unit test, but the statistics gave `:phase` 78 values in place of 4. A run's directory counts a pair once for each block that has it, and a hub's value fills dozens.
Where values are that heavy, up to 16 are now counted one by one, and that is kept. A predicate with more, such as a year, is still overcounted. With both changes, one of 311 templates of the two mixes took another number of stages, and their rows were the same within 0.01%.

With right counts the plan goes hop by hop, but gains nothing: 2,053 ms in a development build. The merging before an exchange is only partial, and 5.3 million rows arrived where 380,000 differ.
The next step is a complete merge after the exchange, as `merge_if_repeated` does before text is read, on both sides of a join.

## Fifty new queries

[These](runs/results/fifty-queries.tsv) ran beside Virtuoso 7.2.5 on 10 million triples, with the rules and the variant above, but with the old statistics. The machine's load rose from 100 to 500 meanwhile, so [the times](runs/results/fifty-queries-times.tsv) show only large differences.
hexad's geometric mean was 0.4 of Virtuoso's, and the answers agreed, but for the free order of one `GROUP_CONCAT`. Virtuoso refused one query. QLever was not run.

Seven took over twice Virtuoso's time. Four were one kind, an equality that a filter hides, and those are now sought:

| | hexad, wait in ms | Virtuoso | how it is found now | wait now, in a development build |
| --- | --- | --- | --- | --- |
| `FILTER(STR(?s) = "an IRI")` for a subject | 320 | 1.1 | as that IRI | 0.8 |
| `OPTIONAL { ?c :approved ?d } FILTER(?d = …)` | 7.3 | 0.8 | as a join, and so by a range | 1.3 |
| `FILTER(YEAR(?d) = 1987)` | 267 | 60 | by the ranges of that year | 2.5 |
| `FILTER(?n IN (5129, 17, 4000))` | 10 | 2.4 | by a range for each number | 1.6 |

The others are an `EXISTS` with no outer row, which does not stop at its first match; `CONTAINS` on the abstracts of one year; and a negated path from a constant. The last two ran at the highest load, and were not looked into.

# Tables in: a mapping that runs in the loader, and fails aloud

## The problem

Most of a biobank's data starts as a table. hexad refused CSV, Parquet and KGX, with advice (`--format`) that led nowhere.

## Where the mapping runs

| option | verdict |
| --- | --- |
| Send the rows as `VALUES` in an `INSERT` | Not built. Every row would pass through one node's parser and its memory for requests. |
| Run the planner and the operators in the loader | Not built. They work on ids from a dictionary, which the loader does not have before it has read everything. |
| A list of steps over one row, with the engine's `Evaluator` | Chosen. A mapping joins nothing, so it needs no plan. Its triples go to the loader's `Sink`, and so get every guard of a load. |

A row's values are *slots*, and a slot's number serves as its term's id. That was wrong in one place: `sameTerm` compares ids alone, so two cells with one text differed. The compiler now makes it compare the terms.
`VALUES` as a look-up table was left out on purpose. An empty cell would join with every one of its rows.

## A failed cast

SPARQL leaves the variable unbound, and Tarql then loses the triple without a word. Two simpler rules were thought through and dropped:

- *Any failed `BIND` is an error, unless it reads an empty cell.* That passes `IF(BOUND(?a), xsd:integer(?a), ?b)` in silence whenever `?b` is empty.
- *Fail at once.* That refuses `FILTER(?a != "n/a") BIND(xsd:integer(?a) …)`, since a filter applies after the group's `BIND`s.

So a failed expression is taken apart, down to the operator that had all its operands and still gave nothing. The slot keeps that reason, and it counts only when a triple or a filter needs the slot.

## Reading

- The csv crate never fails on a quote. One that is not closed in the last column takes the following rows into its cell, and the row still has the right length. The scan that cuts the text for the threads has to know the quotes anyway, so it also checks them.
- The delimiter is not guessed from the data. It is the one under which the header has the columns that the mapping reads.
- TSV is written with quotes by spreadsheets, R and pandas, and without by KGX. Quotes are the default, since a file that breaks their rule is then refused, and the error names `--no-quotes`. The other default would keep them in every cell unseen.
- 68 variants of a sample sheet were loaded. One was misread: with a space after each comma, every text began with it. Spaces now belong to the delimiter if the header has them. A row of totals loads as a row, which no reader can tell. The others gave the same triples, or an error.
- Spark's `INT96` timestamps came from the library as nanoseconds that had wrapped around, so 1500-01-01 was loaded as 2084-07-20. They are now decoded as microseconds, which drops any finer digits that Impala may write.
- Of 60 Parquet files with one byte changed, 35 were refused and none crashed. The other 25 loaded: without checksums, which most writers leave out, a changed value looks sound.

## Speed and memory

A million rows of five columns, with two IRIs and two casts, into one node on six cores. These are single runs of a development build (`opt-level = 1`), so only their ratios mean anything.

| input | size | parsing | whole load | triples a second | peak memory |
| --- | --- | --- | --- | --- | --- |
| N-Triples | 499 MB | 1.4 s | 4.9 s | 1,019,000 | 817 MB |
| CSV | 45 MB | 2.7 s | 5.6 s | 897,000 | 849 MB |
| Parquet | 2.6 MB | 3.0 s | 6.0 s | 829,000 | 793 MB |

The target was half the rate of N-Triples. A hundred million rows through a pipe, with `--memory 256MiB`, peaked at 190 MB. A filter kept a tenth of them, to spare the disk.

### With the optimised build

Five million rows of five columns went into one node, which shared four quiet cores with the loader. These are millions of triples a second, in three runs in turn.

| input | size | rate | against N-Triples |
| --- | --- | --- | --- |
| N-Triples | 2,558 MB | 1.97, 1.98, 2.00 | |
| CSV | 193 MB | 1.71, 1.57, 2.18 | 0.87, 0.79, 1.09 |
| Parquet | 59 MB | 1.63, 1.64, 2.07 | 0.83, 0.83, 1.04 |

A hundred million rows through a pipe, each of which gave a triple, peaked at 156 MiB with `--memory 256MiB`, in one run on busy cores.
128 further variants of a sample sheet and of KGX edges were loaded. None was misread, apart from the row of totals.

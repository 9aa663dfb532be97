# Answers as data frames, and as Turtle that people can read

## The problem

CSV loses types, so polars read the code `00102533` as a number. JSON keeps them, at ten times the wait.

## Types that only the last row settles

Arrow and Parquet begin with their schema, and a SPARQL column has no type.

| option | verdict |
| --- | --- |
| Take the types from the first batch | A later row would have to fail the answer, or be changed. |
| A union, or a structure of value and type, for every column | pandas and polars make objects of them, and so the point is lost. |
| Run the query twice | It doubles the cluster's work, and `RAND` or a `SERVICE` may differ. |
| Spool the rows, and note each column's widest type meanwhile | Chosen. Answers are spooled already. It costs a second spool, and `stream=true`. |

A column of mixed types could be plain text, as in CSV, or spelled as in N-Triples. The first loses the types. The second makes `"lung"@en` of every label as soon as one lacks its tag, which is usual in OBO. So it is plain text, with a column `NAME.type` beside it.
pandas makes floats of integers with gaps, which rounds those above 2^53. The schema has pandas's own note that prevents it.

A row that can never fit at first got a 429, since the writer's memory grows in steps and stops just short of the pool's limit. Whatever fails above half of the pool now gets a 422.

Five million rows of an IRI and a code, from one node on six cores into pandas. These are single runs of a development build, which slows the node and not Python.

| format | size | until it has arrived | until the frame is there |
| --- | --- | --- | --- |
| JSON, with `json.loads` | 555 MB | 2.2 s | 30.0 s |
| CSV, as text | 235 MB | 1.2 s | 4.2 s |
| Arrow | 260 MB | 3.8 s | 4.1 s |
| Parquet | 28 MB | 3.6 s | 4.5 s |

Five rows take 6 ms as Arrow. The node's second pass is now most of the wait, and it runs on one thread. After these runs, cells were gathered without an `await` for each, and arrays of text got their size in advance; what that gains was not measured.

With the optimised build, one node and the client shared four quiet cores. These are the seconds until pandas has such a frame, in three runs in turn.

| format | seconds | times sooner than JSON |
| --- | --- | --- |
| JSON, with `json.loads` | 26.9, 27.1, 26.5 | |
| Arrow | 2.9, 2.5, 2.3 | 9.4, 10.9, 11.4 |
| Parquet | 3.5, 3.2, 3.2 | 7.8, 8.5, 8.2 |

The gain is all in the client: JSON arrives after 1.8 to 2.5 s, a little sooner than Arrow.

A column of `xsd:time` with seven digits became `time64[ns]`, for which pandas refused the whole frame. It now stays text.

## Turtle

Triples are grouped within a window of memory, and each prefix is declared before the first window that uses it. Sorting the whole answer would need a spill.

The first version ran `GET /store` as a `CONSTRUCT`. Its search for repeats scatters the triples: on nodes of 256 MiB, 14,235 subjects came as 237,425 statements, out of 300,000 triples.
One graph has no repeats, so it is now a `SELECT`, whose rows come in 14,246 runs. That gave 55,239 statements. The rest are probably batches for which so small a node had no window. A long `CONSTRUCT` is still grouped only in part.

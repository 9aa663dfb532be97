# KN9, KN10: a cut release replaced a graph through `PUT` or `LOAD`

- **Found by** reading. An independent test refuted the argument that nothing could be done.
- **How it showed.** A `PUT`, or a `CLEAR` and a `LOAD`, of the first tenth of a release got a 204 and removed the rest.
- **Cause.** Such a document looks whole, and only `hexad load --replace` compared its size with the graph's.
- **Fix.** A third rule on an update's net effect: with a document, no graph of 1,000 triples or more may end up with under 90% as many, unless it ends up empty. So it also holds through a staging graph, or with `DELETE WHERE` in place of `CLEAR`. A `PUT` takes `allow-loss=true`.
- **Tests.** `writes/cut_releases.rs`, `fixed/put-of-a-cut-release.py` and `fixed/KN10-*.py`.

**Why only from 1,000 triples on.** Clients edit small graphs by `PUT`, and a record that loses two of ten triples is no accident.

**Why the count is no read of the commit.** All writers of one graph would then conflict. So a graph that grows between the count and the commit is replaced all the same, unlike with `--replace`.

**Why only from format 18 on.** An earlier node refuses `allow-loss` on a `PUT`, so during a rolling upgrade no request would have suited both. The checker's shelves showed that, by reading: they shrink by `PUT`, and it also runs against earlier versions.

**The first fix counted deletes,** and took a graph for wiped if it had no more triples than those. The independent test of that fix showed both ways in which this is wrong. A sync by difference with a cut release passed, and left 100 of 1,501 triples. Deletes that hit nothing were refused beside a `LOAD` of ten new triples.
Now only the sizes before and after count. If the deletes could take over a tenth of a graph, it is read and compared with the changes, which takes at most ten rows for each delete. So a delta that rightly removes over a tenth needs the flag too.
The changes of an update that is too large for memory are in sorted files, and only their numbers are at hand. There each delete is taken to hit, and each insert to be stored already, so the rule errs towards refusing. That stays a known issue.

**Cost.** A `PUT` to a graph that exists counts up to 1,000 of its triples, or a ninth more than the document has. That was not timed. A program that shrinks large graphs by `PUT` needs the flag.

**What is left.** A cut of under a tenth passes, and so does a graph that a cut dataset lacks altogether after a `DROP ALL`. Nor is a graph checked that the token may not read, or an update of over 4,096 graphs.

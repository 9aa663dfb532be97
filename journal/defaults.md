# Which warnings were only wrong defaults

**The problem.** Several losses that the documents called unavoidable had turned out to be defaults. So we read every caveat in the README and docs/ of bca937f, and tried each, or read its code.
The worst finds were not in the caveats but beside them: the same mistake by another way in, such as a `PUT` where `hexad load` had a guard.

## Changed

- [Five defaults of the commands that lost data](bugs/commands-that-lose-data.md), and [five that leaked](bugs/commands-that-leak.md).
- `CLEAR GRAPH <g> ; ADD <mistyped> TO <g>` emptied the graph.
- `using-graph-iri=`, for `-uri`, was ignored, so a `DELETE … WHERE` emptied the default graph.
- `hexad update` said to send an update again with its key, and not that this is safe for only ten minutes.

## Found in the server

Each took a graph of 5,000 triples to 0 or 50, with a success status. [The manual](../docs/limits.md) lists those that are still open.

- `DROP SILENT GRAPH <g> ; LOAD SILENT <missing or forbidden> INTO GRAPH <g>`.
- `curl -X PUT --data-binary @mistyped.ttl`, for which curl sends an empty body.
- A hundredth of a release, by `PUT` or by `CLEAR` and `LOAD`.

## Left as they are

| default | why |
| --- | --- |
| `load --replace` takes a pipe, although one that ends early looks whole. | Scripts rely on it, and the check of the size catches the worst. A plain file whose writer has died has the same bytes as a shorter release. Only a history that can be reverted would make both harmless. |
| `hexad load` resolves `<#x>` against the file's URL, and so stores a local path. | RFC 3986 says so, and other stores do it. `--base` changes it. |
| Every user of the machine is the administrator of a cluster on loopback without tokens. | A first cluster is meant to need no credentials. The manual now says so. |
| `DROP GRAPH <mistyped>` succeeds. | Otherwise `DROP GRAPH <g> ; LOAD …` would fail on its first run. Nothing is lost. |
| A recovery that keeps every write but loses some idempotency keys only warns. | `--roll-back` also allows writes to be dropped, so asking for it here would teach operators to pass it when nothing is lost, and would not stop a client's repeat. The fix is for the log to refuse unknown keys for ten minutes after such a recovery. It was [built later](bugs/recovery-loses-keys.md). |

## No default can end these

- **Every disk that had a write is old.** All that the nodes can read or hear is what it would be after a power cut at that earlier time, from which they must start. Only a witness outside the disks could tell.
- **A `PUT`, or a `CLEAR` and a `LOAD`, of a part of a release.** It has the same bytes as the request of a client that means to shrink the graph. A refusal needs a way on, and the protocols have none:
  a library's `put` can add no parameter, and a `DELETE` before it would show readers an empty graph. So this is a choice, and not an impossibility: we could refuse it, at the price of breaking every correct client that shrinks a graph.
  What will make it harmless is a history that can be reverted.
- **A proxy repeats a write that has no key.** Two equal requests are legitimate.
- **A `SERVICE` cuts its answer without a sign.** Those are the bytes of a whole answer.
- **What the standards fix:** `\w` does not match the `_` of `GO_0008150`, a `FILTER` drops a row with an error, one unbound value leaves a `SUM` unbound, and CSV has no types.

## Gaps that the independent check found

Each took a graph of 5,000 triples to none, on 8c9b6ece, and is now a case of its guard's test.

- The guard of `hexad update` looked only at the last operation, so it passed the usual preamble `DROP SILENT GRAPH <g> ; CREATE GRAPH <g> ;`. It now skips `CREATE`.
- `echo "$unset" | curl -X PUT` sends one newline, which passed the guard against an empty `PUT`. White space now counts as empty.

## A second look at what was left

| loss | verdict |
| --- | --- |
| A mirror or an `at=` reaches another cluster. | [Ended](commit-numbers.md). |
| Every disk that had a write is old, or was cut without a trace. | **Unavoidable.** The bytes are those of an ordinary restart. |
| A zone that is recovered with `--give-up-absent` answers while the others run on, unheard. | **Unavoidable,** and no default: the recovery is refused without that flag, and the zone sees what it would if the operator were right. |
| A member starts on an empty folder beside disks that are all old. | No node can tell it from a replaced disk. To go on is **a choice**: `--replaces-lost-disk` is promised to be needed only for voters. Asking for it always would hold up nearly every cold start of 400 machines, and teach operators to pass it always. The unmounted disk keeps the write. |
| A plain file ends between two statements, and its writer cannot be seen. | No reader can tell it from a shorter release. That a tenth of a large graph, or all but a triple of a small one, may go is **a choice**, which the meaning of `--allow-shrink` fixes. Refusing every shrinking would not end it, since a cut release can be larger than the last. |
| A `PUT`, or a `CLEAR` and a `LOAD`, of a part of a release. A `COPY` of an empty default graph onto a small one. | **A choice.** The standards say to carry them out, correct clients send the same bytes, and a refusal would leave a `PUT` no atomic way on. |
| An empty `PUT` empties a graph of up to 1,000 triples. | **A choice,** for compatibility. Refusing it [was built](variants/no-empty-put.patch), but 0.1.0 documents that request, and Jena's `put` of an empty model sends it. |

The last three rows can be undone with `hexad revert` for `history`. Tagging the snapshot before each such commit would make that last, but every routine replacement would then hold disk and block purges.

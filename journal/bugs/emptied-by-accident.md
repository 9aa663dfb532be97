# Three more ways to empty a graph by accident

Status: fixed, as far as that leaves deliberate requests alone

**How it showed.** Each of these succeeded on bca937f:

- `DROP SILENT GRAPH :g ; LOAD SILENT <missing> INTO GRAPH :g`, and the same with `ADD`, `COPY` or `MOVE`, left `:g` empty.
- `curl -X PUT --data-binary @mistyped.ttl` sends `Content-Length: 0`, and emptied the graph.
- A `DELETE` with `using-grpah-uri` ran on the default graph.

All three follow the standards, so each refusal is kept narrow.

## A fill that fails silently

| refuse it | verdict |
| --- | --- |
| in any request that can remove triples | Breaks an optional `LOAD` beside an unrelated `DELETE`. |
| after a `CLEAR` or `DROP` of its destination, by the text alone | Misses `DELETE WHERE`, and refuses a first run, which has nothing to lose. |
| if the destination had triples before the request, and has none at this point | Chosen. Both looks count as reads, and are made only when a fill has failed. |

A missing graph is just an empty one, so `COPY :base TO :g ; ADD SILENT :optional TO :g` passes. A missing document is a fault, and may be one of a release's several files, so for `LOAD` a cleared graph counts as emptied even if it has been partly refilled.
Every `ADD` from a named graph now looks for one triple of its source first. The differential test's model knows the rule, and demands the refusal; what it sends is unchanged.

That first rule weighed only the default graph for a `LOAD` without `INTO`. A later check found that `DROP ALL ; LOAD SILENT <all.nq>` still emptied a store whose data was all in named graphs, even with a sound file.
Such a load now answers for every graph that the request has cleared or left empty. To refuse after any delete from a named graph would be simpler, but is the table's first row again.

## A `PUT` of no bytes

It is refused on a graph of over 1,000 triples, the size from which `load --replace` guards one. The loader's rule of 90% would break clients that mean to shrink a graph, such as Jena's `put`, and they cannot add a parameter.
The count stops at 1,001. It is not part of the commit, so a graph that grows past that between the two is emptied.

## A mistyped parameter

Refusing every unknown parameter of an update needs a list of all that forms and gateways add (`submit`, `apikey`, `access-token`), which can never be complete. But whatever its name has become, a parameter that chooses a graph holds an IRI.
So an update refuses an unknown one with a URL or a URN. Any request refuses a name like `default-…-uri`.

**Tests.** writes: `emptied_by_accident`. All three fail without the fixes.

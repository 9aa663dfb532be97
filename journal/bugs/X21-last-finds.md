# X21: what the independent test of f78abb6c found (open)

No fix was tried, and none has a test in the project yet. The fix stays, since it closes plainer ways to the same loss.

| new with that fix | what happens |
| --- | --- |
| yes | A selective delete, as with `BIND(LANG(?o) AS ?l) VALUES ?l { "de" }`, passes for a clear. The guard forgets the missing source, and a graph is emptied with a 204. `whole_graphs::joined` should check all shared variables, and only a certain clear should erase a missing source. |
| no | `DROP NAMED; LOAD SILENT :missing INTO GRAPH :b; MOVE SILENT :b TO DEFAULT` commits. |
| no | So do six more spellings, such as a failed `LOAD` before a trim or a `FILTER EXISTS`. |
| yes | Five sound updates get a 400. |

The updates in `rewrite-after-an-empty-inbox.py` begin with a table's columns, so it fails for the wrong reason.

# N8: overload used up the open files

**Problem.** At three times its top rate one node had 9,974 files open. With a limit of 4,096, flushes could not open theirs, and replicas refused writes.
Nearly all were spills: once the query pool is full, any operator spills, and each cuts a few kB into 16 files.

| option | why not, or why |
| --- | --- |
| Refuse a spill beyond a quota | The query fails after its work is done. One query may need hundreds of files, so some could never run. |
| Wait for a descriptor | Operators are synchronous, and hold some files while they ask for more, which can deadlock. |
| One file for an operator's 16 parts | It divides the number by 16 and bounds nothing. No disk space comes back until the last part is done. |
| **Keep a sixteenth of the limit open, and open any further file for each call** | Nothing fails or waits. It costs a `stat`, an `open` and a `close` for each call, and only beyond the share. |

Spools go the same way. Each connection could have had one for each attempt of its query, where the sums allowed for one. The shares now stand in one table, `Descriptors`.

`many_spills_leave_open_files_for_each_other_and_for_writes` runs twelve spilling queries beside a writer, with a limit of 128. Before, that node logged "Too many open files".

Nine nodes of 128 MiB on three cores, with a limit of 4,096, 100 clients, 1,800 queries/s of the main mix and 10,000 triples/s, for 15 s. The second line has the new admission too.

| | most open files | "Too many open files" in the logs | failed tries of writes |
| --- | --- | --- | --- |
| before | 4,092 | 30 | 7 |
| after | 557 | 0 | 0 |

The queries spilled because too many had been let in, which [admission](../many-clients.md) deals with. Connections to peers are bounded only by the size of the cluster, about four for each node.

# The promises, checked with power cuts and disordered datagrams

Somebody who wrote none of the code recorded what about 35 clients sent and got while nodes failed, and replayed the record against a model.
Twenty runs had 36,428 commits, 97,119 reads and 480 faults. None lost an acknowledged write or gave a wrong answer.
The check found two bugs: the audit missed some requests, and scrambled plans took a node past its memory budget.
The machine's load average was 90 to 350 on 32 cores, so no time was judged.

## What was judged

The promises are those of [the manual](../../docs/promises.md) and of [the numbered list](../../crates/checker/PROMISES.md). The method is that of [the last check](recorded-check-of-datagrams-and-extras.md).

| promise | what the record must show |
| --- | --- |
| Durability (P1 to P4, P56, P59, P68) | Every acknowledged write is in the list of commits and in every later answer, also after power cuts and after a recovery from one zone. |
| Snapshots (P14 to P24) | Commits follow real time. A refused write changes nothing, a keyed one applies once, and a load is whole. |
| Exact answers (P26, P91, P190, P210, P215) | Each answer equals the model at the commit that it names. A naive closure judges those with `infer=true`. |
| Explicit failure (P38, P39, P48) | No answer is partial, and no node ends, panics or answers 500. |
| Memory (P45, P46, P49) | No node passes its budget, and a query that spills is still exact. |
| History and purges (P220 to P224, P260, P261) | Past snapshots, `/changes` and reverts agree with the model. The nodes' files lack erased text, as far as a search for plain bytes shows. |
| Tokens and backups (P71, P72, P76, P180, P230) | A limited token gets the answers of a store without the other graphs. A restored backup is one snapshot. |
| The audit | Every 2xx that a client got over HTTP has a record with its node, user, route and commit, also after power cuts. |
| Tables | A load of CSV, TSV or Parquet stores exactly the mapped triples. One with a bad cast in its last row stores nothing. |

## The kinds of run

The harness is not in the repository, and nobody else has reviewed it. A run has six nodes unless it says otherwise.

- **Power.** Each node has an ext4 image. Every kill shuts it down without writing its journal or its pages, and syncs are slowed by up to 3 ms. It strikes one node, a zone, two zones or all.
- **Disasters.** The same power cuts meet emptied and old disks, and recoveries after the loss of one or two zones. The power also fails just after `hexad recover`.
- **Datagrams.** Twelve nodes have TLS, scrambled plans, star files, extra replicas and purges. Up to 40% of the datagrams are lost, up to all are doubled, and some come 3 s late.
  The kernel has no netem, so a library that is preloaded into the nodes holds their datagrams back. The counters showed repeated calls, star files, derived lists and up to six extras.
- **Memory.** Nodes have 128 MiB, and four or eight clients sort, group and deduplicate up to 80 MB each. Most of those queries timed out, and no node passed 59 MiB. So the pressure came mainly from `hexad-checker`, below.
- **Upgrade.** 7c73128f founds the cluster. Zones move to the new binary, one goes back and forth, and the format changes, with power cuts and disordered datagrams in between.
- **Deletes.** Six clients, three of them limited, insert, delete, drop and revert the same few numbers, terms and graphs between purges. It aims at [R6's fourth design](../bugs/R6-delete-stores-erased-text.md).

| build | seed | run | commits | reads | faults | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| a6ef1aed | 1 | power, short | 721 | 2,998 | 8 | The audit lacked 2 of 4,035 answers. |
| a6ef1aed | 2 | datagrams, short, 15 nodes | 791 | 3,352 | 8 | Held. |
| a6ef1aed | 92011 | power | 2,091 | 6,632 | 33 | The audit lacked 5 of 9,877 answers. |
| a6ef1aed | 92012 | disasters | 1,241 | 4,452 | 11 | Held. |
| a6ef1aed | 92013 | datagrams | 1,883 | 5,446 | 29 | Held. |
| a6ef1aed | 92014 | memory | 2,309 | 6,821 | 34 | Held, but only 2 large queries ended. |
| a6ef1aed | 92015 | upgrade | 2,454 | 6,620 | 30 | Held. |
| a6ef1aed | 92022 | disasters | 933 | 4,189 | 8 | Held. |
| a6ef1aed | 92024 | memory | 1,457 | 4,913 | 21 | Held, with 26 large queries. |
| 3a4bbd0e | 92051 | power | 1,652 | 4,871 | 30 | The audit lacked 4 of 7,452 answers. |
| 3a4bbd0e | 92052 | disasters | 939 | 3,096 | 9 | Held. |
| 3a4bbd0e | 92053 | datagrams | 1,263 | 3,847 | 23 | Held. |
| 3a4bbd0e | 92054 | memory | 1,647 | 4,678 | 29 | Held, with 4 large queries. |
| 3a4bbd0e | 92055 | upgrade | 1,812 | 5,213 | 28 | Held. |
| 76ea7aa4 | 92065 | deletes | 2,621 | 6,323 | 32 | Held. |
| 76ea7aa4 | 92066 | upgrade, with deletes and purges | 2,413 | 6,333 | 24 | Held. |
| 76ea7aa4 | 92071 | power | 1,881 | 7,297 | 29 | The audit lacked 3 of 10,157 answers. |
| 76ea7aa4 | 92075 | deletes | 2,854 | 6,454 | 32 | Held. |
| 76ea7aa4 | 92081 | deletes, with few other clients | 2,281 | 1,357 | 42 | Held. |
| 76ea7aa4 | 92082 | the same, with disordered datagrams | 3,185 | 2,227 | 20 | Held. |

## What failed

**The audit missed requests just after a start.** A request to `/admin/`, `/tags` or `/prefixes` does not wait for the audit's key to be opened, and was then carried out with no record.
Among the 14 were a `POST` and a `DELETE` of a tag. The reports name at most four different ones each, and none of those was a query or an update.

**Scrambled plans passed the budget.** `hexad-checker` ran `hogs,flood:leader,fail-sync:all,stormy-power-cut,hogs` on nodes of 128 MiB, with the seed 9203. All its answers were right.

| build | settings | peak in MiB |
| --- | --- | --- |
| a6ef1aed | `scramble_plans`, twice | 141 and 144 |
| a6ef1aed | the defaults, `carry_wide_stages`, and star files | 93, 95 and 97 |
| 3a4bbd0e | the defaults, and star files with the seed 9205 | 91 and 92 |
| 7c73128f | `scramble_plans` | 92 |

The first guess was that the hogs did it, but four runs of hogs alone stayed under 74 MiB. Both peaks came with the last exports.
Full scans of 500,000 triples without any text then took 112 MiB when scrambled and 17 MiB when not, and 67 MiB on a scrambled 7c73128f.
By reading, a scrambled scan could ask for 15 slices for each entry, and their bounds were not counted. None of the builds above has a fix for either bug.

**Faults of the check itself.** Four runs of 76ea7aa4 showed about 100 MiB, since their binary was in tmpfs and so counted as shared memory. The two that ran it from a disk showed 32 MiB.
Several splits failed beside the faults, and were not tried again. Shards did split in the last two runs and in 92012.

## The check can fail

- With the audit's syncs turned into nothing, 1,832 of 1,921 answers had no record after the power cuts.
- With the log's syncs turned into nothing, the cluster did not come back from a power cut, and the check named 20 writes that it could not find.
- It caught 19 of 20 faults that were planted in a record. The twentieth was a lost triple, probably in a graph that was cleared before any sampled read. It was caught in a graph that nobody clears.

## What was not checked

- Commits after 76ea7aa4, and more than 15 nodes.
- Torn sectors, and a disk that reorders writes. Datagrams that outlive their sender, and TCP that is late.
- The audit's `graphs`, its refusals, and its records of the command line's requests.
- `infer=relations`, updates with `infer`, SHACL, `/mcp`, `SERVICE`, Arrow answers and typed Parquet columns.
- How long a large update keeps its turn, two dumps to one file, and whether each 503 or 429 was needed.

## The page of promises

The shortened page was read against that of a6ef1aed. Fourteen lines had lost a condition or a bound, and 5423a47a gave those back.

## After the last fixes

The same seven runs were repeated once on 5f85b432, which has the code of version 0.3.0, with the new seed 129356. They ran side by side on a busy machine, so no time was judged.

| run | verdict | commits | reads | faults | power cuts |
| --- | --- | --- | --- | --- | --- |
| hogs | held |  |  |  |  |
| memory | held | 2,964 | 11,444 | 41 |  |
| upgrade | held | 4,405 | 11,741 | 41 | 46 |
| datagrams | held | 3,393 | 12,334 | 33 |  |
| deletes | held | 5,663 | 12,837 | 55 |  |
| power | held | 3,276 | 13,997 | 45 | 81 |
| disasters | held | 2,431 | 12,484 | 12 | 87 |

All 19,005 audited answers had their records. The scrambled run with hogs peaked at 89 of 128 MiB. The upgrade began with 7c73128f.

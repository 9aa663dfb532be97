# The open issues and their tests

Each row is one of the [README's known issues](../../README.md#known-issues), in the same order. [The verdicts](README.md) explain the ids.
A test is expected to fail, and CI fails once it passes. A name that ends in `.py` is a script in `tests/known_bugs/`, and any other is a Rust test that must panic.

Some outcomes depend on the machine's speed. CI accepts any outcome of `CO2-woken-node-blames-a-healthy-log.py`, `I1-a-fault-on-busy-cores.py` and `J50-export-beside-busy-processes.py`, and does not run the scripts in `alone/` that are named here.
Where a row or a part of it has no test, it says so.

## Lost data and wrong answers

| issue | bugs | tests and accounts |
| --- | --- | --- |
| An update in an argument can be cut unseen. | KN11 | `KN11-argument-cut-after-its-drop.py`. A fix must also change `fixed/J13-argument-that-was-cut.py`, which reverts such an update. [J13-cut-pipe-commits-its-drop](J13-cut-pipe-commits-its-drop.md) |
| A delete that compares language tags can remove too much. | the rest of KN19 | `delete-spares-no-stored-tag-in-capitals.py`. [language-tags-in-deletes](../language-tags-in-deletes.md) |
| A missing graph can still cost triples. | the rest of SV2 | `so_does_one_that_computes_a_name`. The manual states the second case, which has no such test. [SV2-graphs-that-a-clause-asks-for](SV2-graphs-that-a-clause-asks-for.md) |
| A dump can displace the last good one. | the rest of KN16 | `KN16-dump-after-a-delete.py`. [known-rows-of-loads-and-pages](known-rows-of-loads-and-pages.md) |
| A load can store wrong values and still succeed. | KN36 | `KN36-lines-of-an-unclosed-literal.py`. [J32-bad-input-is-stored](J32-bad-input-is-stored.md) |
| A join with a `SERVICE` at Virtuoso can still lose rows. | the rest of SV4 and SV6, KN28 | `tests/endpoints/paths.py` shows the cycle, and the others have none. [SV4-paths-without-a-start](SV4-paths-without-a-start.md), [forms-sent-to-a-service](../forms-sent-to-a-service.md) |
| A `SERVICE` that cuts its answer can be taken for whole. | the rest of KN30 | `endpoint-that-cuts-by-bytes.py`. [J31-source-that-cuts-its-answer](J31-source-that-cuts-its-answer.md) |
| A stored name of another store's special graph reads as empty. | KN35 | `J30-stored-name-of-a-special-graph.py`. [known-rows-of-updates-and-sources](known-rows-of-updates-and-sources.md) |
| Validation does not follow `owl:imports`. | the rest of US3 | `imported-shapes-are-not-checked.py`. [US2-unchecked-data-conforms](US2-unchecked-data-conforms.md) |
| A search can miss texts. | KN37, KN38 | `field-in-capitals.py`. KN38 has none, since it is known only from reading. [search-cuts-long-words](search-cuts-long-words.md) |
| Answers can change across an upgrade without a word. | KN39, KN40 | `KN39-search-before-the-upgrade.py`, and none for the pages. [known-rows-of-loads-and-pages](known-rows-of-loads-and-pages.md) |
| JSON-LD departs from its specification in two cases. | KN41 | `KN41-json-ld-follows-propagate-in-an-array.py`, and none for the digits. [json-ld-whole](../json-ld-whole.md) |
| A write can be applied twice despite its `Idempotency-Key`. | KN26, the rest of KN25 | None: nobody has written one. [KN25-keys-in-backups](KN25-keys-in-backups.md), [workbench-sends-an-update-twice](workbench-sends-an-update-twice.md) |
| A node can forget a commit that it has shown. | KN4 | None: it is known only from reading. [J7-members-forget-what-they-showed](J7-members-forget-what-they-showed.md) |
| `hexad recover --roll-back` can bring back a refused write. | KN24 | None, since it needs that version's binary. [J25-torn-note-brings-back-a-refused-write](J25-torn-note-brings-back-a-refused-write.md) |
| A limited token's `hexad log` may lack a large load after a recovery. | KN44 | None: it is known only from reading. [J28-recovery-loses-a-list-of-graphs](J28-recovery-loses-a-list-of-graphs.md) |

## Secrets

| issue | bugs | tests and accounts |
| --- | --- | --- |
| The upgrade from format 15 can send `peers.key` in clear. | KN56 | None: it is known only from reading. [known-rows-of-updates-and-sources](known-rows-of-updates-and-sources.md) |
| A large update can store erased text again after a purge. | KN47 | `KN47-delete-from-many-graphs-stores-an-erased-name.py`, and none for the other cases. [R6-delete-stores-erased-text](R6-delete-stores-erased-text.md) |
| A token that is limited to graphs can notice hidden writes. | KN48, KN49 | `KN48-conflict-with-a-load-of-many-hidden-graphs.py`. KN49 is known only from reading. [S18-conflicts-with-hidden-writes](S18-conflicts-with-hidden-writes.md), [KN32-what-reasoning-and-the-schema-leave-out](KN32-what-reasoning-and-the-schema-leave-out.md) |
| The audit can lack the last moment before a fault. | the rest of KN21 | None: nobody has written one. [audit-kept-like-data](../audit-kept-like-data.md) |
| The audit's records can have only one copy. | no id | None: the unreadable file showed once, and the rest is known from reading. [audit-kept-like-data](../audit-kept-like-data.md) |
| A foreign web page can time a query on a cluster without tokens. | KN59 | None: it is known only from reading. [m7-any-web-page-reads](m7-any-web-page-reads.md) |

## Outages

| issue | bugs | tests and accounts |
| --- | --- | --- |
| A repair can wait for the room of an extra replica. | PM3 | None: nobody has written one. [PL1-passing-bytes-split-shards](PL1-passing-bytes-split-shards.md) |
| On full cores, reads can stop for up to 12 s. | PK2, KN63, KN89 | `I1-a-fault-on-busy-cores.py`, `alone/PK2-overload-stops-a-reader.py`. [i1-fault-on-busy-cores](i1-fault-on-busy-cores.md), [check-of-running-ahead](../runs/check-of-running-ahead.md) |
| Losing a zone during a bulk load can stop writes for 3.5 s. | PK1 | `PK1-writes-wait-for-a-lost-lender.py` |
| Losing all three replicas of one shard can stop the other shards too. | KN64 | `on_six_nodes_a_lost_shard_leaves_the_other_in_service`. [p37-six-nodes-and-a-lost-shard](p37-six-nodes-and-a-lost-shard.md) |
| A voter on a full disk cannot catch up. | KN65, the rest of KN66 | `a_voter_that_was_left_behind_on_a_full_disk_helps_to_replace_the_leader`, and none for KN66. [voter-left-behind-on-a-full-disk](voter-left-behind-on-a-full-disk.md), [DK7-one-file-keeps-a-cluster-down](DK7-one-file-keeps-a-cluster-down.md) |
| Damage on most voters at once stops the cluster. | KN67 | `most_voters_go_on_without_their_notes_and_any_copies`. [most-voters-lose-both-ends](most-voters-lose-both-ends.md) |
| With only two zones, one dead voter can stop writes. | KN68 | `a_dead_voter_is_replaced_while_two_zones_have_one_vote_each`, `new-zone-loses-its-only-vote.py`. [p62-one-vote-in-each-of-two-zones](p62-one-vote-in-each-of-two-zones.md) |
| Retiring a cluster down to one zone is fragile. | KN71 | `alone/last-zone-restarts-as-the-others-leave.py`, and none for the damage. [last-zone-keeps-a-damaged-replica](last-zone-keeps-a-damaged-replica.md) |
| A node's readiness can mislead. | the rest of KN70 | None: both are known only from reading. [I21-ready-means-reached](I21-ready-means-reached.md) |
| A slow network can look like a fault. | KN92, KN101 | `no_election_comes_of_answers_that_are_late_once`, and none for KN101. [election-after-a-slow-spell](election-after-a-slow-spell.md), [J69-slow-connections-stop-reads](J69-slow-connections-stop-reads.md) |
| A node that wakes from a pause of over 4 s can blame a healthy commit log. | CO2 | `CO2-woken-node-blames-a-healthy-log.py` |
| A node does not start if it cannot read the notes of a recovery. | the rest of DK3 | None: nobody has written one. [DK7-one-file-keeps-a-cluster-down](DK7-one-file-keeps-a-cluster-down.md) |

## Overload and very large clusters

| issue | bugs | tests and accounts |
| --- | --- | --- |
| A wide cluster is slow to notice an overload. | LM9, KN90, KN98 | `alone/LM9-wide-cluster-times-out.py`. [overload-on-six-and-99](../runs/overload-on-six-and-99.md) |
| Overload costs more than it should. | KN96, KN97 | `no_query_is_refused_until_some_wait_for_a_second`, and `scripts/overload --faults all`, which CI does not run. [others-refused-beside-hogs](others-refused-beside-hogs.md), [refused-before-a-second](refused-before-a-second.md), [early-refusals](../early-refusals.md) |
| Busy or slow machines hold up long work. | KN83, KN91, KN95, KN99, KN100, KN102 to KN104 | `J50-export-beside-busy-processes.py`. The rest showed only on hundreds of nodes or in long runs. [J50-long-work-on-busy-cores](J50-long-work-on-busy-cores.md), [slow-shards](../slow-shards.md), [thousand-nodes-again](../runs/thousand-nodes-again.md), [Y3-cold-connections](Y3-cold-connections.md) |
| Hundreds of large loads slow a cluster down. | KN93, KN94 | None: it takes hundreds of millions of triples. [wide-merges](../wide-merges.md), [forty-billion-again](../runs/forty-billion-again.md) |
| A busy shard is relieved slowly. | KN87, KN88, PM5 | None: nobody has written one. [LM4-extras-come-and-go](LM4-extras-come-and-go.md), [PL3-optional-work-gives-way](PL3-optional-work-gives-way.md) |
| A frozen node delays some queries on other nodes. | | The two tests of `crates/node/tests/cells.rs` that must panic. [rows-wait-at-a-frozen-carrier](rows-wait-at-a-frozen-carrier.md) |
| Some queries on hubs time out on billions of triples. | | None: it takes billions of triples. [plans-at-size](../plans-at-size.md) |
| Copying a shard can be slow, or never end. | KN78, KN105 | `copies-from-one-lender.py`, `nine_larger_replicas_are_back_in_time_after_a_recovery_that_kept_one`, and none for KN78. [J59-copy-begins-again](J59-copy-begins-again.md), [slow-copying-after-a-recovery](slow-copying-after-a-recovery.md) |
| Memory can pass its limit. | KN161, KN79, KN80 | `KN161-large-page-of-parquet.py`, `J61-elections-grow-the-logs-state.py`, `splits_do_not_multiply_the_clears_that_a_tag_holds`. KN80 showed once. |

## Requests that fail needlessly

| issue | bugs | tests and accounts |
| --- | --- | --- |
| An update can keep getting a 409 beside other writers. | WL1, WL2, KN52, KN74 | `WL1-one-turn-for-the-whole-cluster.py`, `WL2-smaller-update-gets-no-turn.py`, `J49-long-update-gets-no-turn.py`. [J49-large-update-starves](J49-large-update-starves.md) |
| A slow update can get a 409 for writes that it does not read. | WL3 | `WL3-conflict-with-unrelated-writes.py` |
| A large update can get a 503 although nothing is down. | RC1, KN75, KN76, the rest of PM2 | `RC1-large-update-out-of-time.py`, `J51-large-update-waits-for-a-split.py`. The stall has none, and KN76 is known only from reading. [J51-large-update-stalls](J51-large-update-stalls.md) |
| A sound update can get the 400 for a missing source. | KN109, the fix of KN9 | `the_deletes_of_a_large_update_count_only_if_they_hit`, and `a_look_up_inside_exists_may_find_other_things_than_graphs`. The tests of the rules assert the other refusals. [needless-refusals](../runs/needless-refusals.md) |
| A `LIMIT` can make a query time out. | EN3, KN107, KN108 | `EN3-limit-turns-a-seek-into-a-timeout.py`, `KN107-first-page-of-computed-values.py`, `huge-join-of-a-limited-token.py` |
| Some queries are refused although they would fit. | KN111, KN112 | `J81-longest-sort-keys-come-first.py`. KN112 has none, since it needs the real ontology. [reasoning](../reasoning.md) |
| A search for a list of some 300 names or more can get a 400. | CL4 | `CL4-search-for-a-long-list.py`. [EN2-two-names-in-one-search](EN2-two-names-in-one-search.md) |
| A `SERVICE` can be slow or refused. | KN110 | `J31-part-of-a-cut-answer-is-enough.py`. [terms-sent-to-a-service](../terms-sent-to-a-service.md) |
| A keyed write can get a 504 in place of its outcome. | KN116 | `a_pipeline_that_keeps_its_socket_full_does_not_keep_the_date_of_its_first_request`. [pipeline-that-fills-its-socket](pipeline-that-fills-its-socket.md) |
| Some sound JWTs get a 401. | I28v, the rest of CN4 | `I28v-jwt-that-names-ed25519.py`. The others are known only from reading. [CN2-jwts](CN2-jwts.md) |
| A `timeout` in a form of over 16 KiB is read late. | KN117 | `S10-timeout-in-a-long-form.py`. [S10-jwt-outlasts-the-timeout](S10-jwt-outlasts-the-timeout.md) |
| `/mcp` and the workbench have rough edges. | KN117 | `KN117-construct-through-mcp-runs-to-its-end.py`. The drawing depends on the machine's speed. [W9-long-page-freezes](W9-long-page-freezes.md) |

## The operator's commands

| issue | bugs | tests and accounts |
| --- | --- | --- |
| Some commits cannot be reverted. | RC2, KN115 | `RC2-old-write-with-a-hub-is-not-reverted.py`, `only_clients_writes_are_in_the_way_of_a_revert_on_a_rebuilt_subject_side`. [hub-move-blocks-a-revert-on-a-rebuilt-side](hub-move-blocks-a-revert-on-a-rebuilt-side.md) |
| An old disk cannot always be recovered alone. | KN72 | `R7-old-disk-without-an-object-side.py` |
| `hexad recover` can take a running node for a stopped one. | the rest of OR2 | None: it is known only from reading. [OR1-undoing-revives-a-token](OR1-undoing-revives-a-token.md) |
| A restore can ask for `--at` needlessly. | OP4 | None, since it needs two backups by files that version 0.2.0 wrote, and the repository has neither those nor that binary. |
| A backup by files has costs. | KN113 | The four scripts `backup-*.py` |
| Loads and purges can wait for long. | KN53, KN114 | `J44-open-load-holds-up-a-purge.py`, `J80-release-at-the-limit.py` |
| A purge can be refused after a restart of all nodes. | KN77 | None: nobody has written one. [replaced-tests](../replaced-tests.md) |
| Some mistakes get a poor error, or none. | CL6, I32v, I25v | `CL6-dump-named-as-another-format.py`, `I32v-pointer-of-git-lfs.py`, `I25v-nodes-lack-a-buckets-authority.py` |

## Not in the README

The other rows of [the verdicts](README.md) that are not fixed are of three kinds, and most have no test that is expected to fail.

- No system can detect some, and [the limits](../../docs/limits.md#what-no-system-can-detect) and [the promises](../../docs/promises.md#what-no-node-can-detect) describe them. Three have a test that must panic: `a_write_that_is_cut_off_all_its_voters_without_a_trace_is_reported_as_lost`, `a_recovered_voter_that_is_cut_off_does_not_answer_without_later_writes` and `a_file_whose_writer_has_closed_it_for_a_while_replaces_nothing`.
- Some are argued to break no promise, such as the sampled schema. The verdicts say which of those arguments a tester has tried to refute.
- The leads and the faults of tests have not been traced to a bug of hexad. Nor have the small remarks of KN120.

## What was seen in runs

- When a node, the leader or a zone was lost on full, shared cores, reads stopped for up to 11 s, and once for 12 s in a shortened run. With many times more work than cores, a small load took a minute, and writes 24 s.
- At three times the top rate, a refusal took up to 0.4 s. Beside one client's flood, others' short queries took up to 0.6 s on six nodes, and 3 s on 99.
- In an overload on 99 nodes, the slowest 1% of answers took up to 3.6 s, or 22 s with costly queries. The 429s outlasted the overload by over 3 s.
- After hundreds of large loads, merging took about five minutes for 300 million triples on 2 cores.
- With a band for literals, most of 399 large loads at once failed at first. Loaders now queue there, which is untested at that size.
- With 1,000 nodes on 40 machines, sudden traffic once left the commit log without a leader. It still caused errors while the nodes worked through a load.
- A limited token's large update waits about 5 s for its own turn if a retry has made it small.
- A purge has been run on 32 million triples at most.

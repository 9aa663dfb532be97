# One reader filled a disk with records, and the node said that it was ready (LM8, AC16, KN82)

**Found by** the independent tests of the limits and of access.

**How it showed.** 22,100 queries that each named 100 graphs wrote 251 MiB in under 20 s. The node then gave everybody a 503, while `/ready` said 200, and it refused to revoke the reader's token.

**Cause.** Only refusals were rationed. `/ready` did not ask the audit, and a revocation was treated like the making of a token.

**Fix.** Each client has a bucket of bytes that follows the free room of the audit's volume: a quarter of it at once, and half of it within `audit_keep`. Past that the guard gives it a 429, which is counted. A node takes another's copies only while they leave as much as they take.
`/ready` fails while the audit does. A revocation is carried out, and recorded once the disk works. After a sync has taken 10 s, no request waits for it any longer.

**Not chosen.** A fixed rate would refuse heavy use on a large disk, or let a small one fill. To write a repeated list of graphs only once gains nothing against a client that varies its list, and makes a line depend on another.

**Cost.** A client whose records the disk could not keep for `audit_keep` is now refused earlier, in place of everybody later. With a terabyte free and 90 days, that is about 200 short queries a second for ever on each node, after a first 800 million. A restart forgets the buckets, but the room has shrunk by then.

**The rest of KN82.** A node that cannot record still gives out no data. Anything else would be an answer without a record, which is the audit's first promise. It now sends its load balancer elsewhere.

**Tests.** `a_client_that_would_fill_the_disk_is_refused_and_others_are_served`, `a_client_is_held_back_only_if_the_disk_could_not_keep_its_records` and `a_node_that_cannot_record_is_not_ready_revokes_tokens_and_records_that_later`.

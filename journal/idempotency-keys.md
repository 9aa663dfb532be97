# Idempotency keys: ten minutes of them, on a small voter

**Problem.** The [independent check](independent-check.md) ran the main job for nine minutes, and then every write failed for three. Keys
were in the voters' state, at 24 bytes each, so 256 MiB held 195,000: 325 keyed writes a second. No run before had been both that long and
that fast. And the refusal was slow: 27 s of a 30 s timeout in the simulation, because two layers each waited for the overload to pass.

The aim was 2,000 a second, which is 1.32 million keys, since each is kept for eleven minutes. Their share of such a voter's memory is
4.7 MB: 3.5 bytes a key. A key may never be forgotten, and a new one may never be taken for an old one, for that loses an acknowledged write.

## The options

Only the last was built. The figures of the others are arithmetic.

| | memory for 1.32 million | why not |
| --- | --- | --- |
| As before, with a larger share | 32 MB, and twice more whenever the base is moved or sent | The whole of the log's pool is 15.6 MB. |
| 64-bit hashes, in the order of their commits | 11 MB, and the same copies | Still too much, and at this rate a write is lost in about 200 years. |
| Keep the log for eleven minutes, and find keys in it | an index of some 5 bytes a key | At the peak rate of triples that is 14 GB of log, which an empty voter must fetch before it votes. |
| Keep keys on the shards, like terms | none on the voters | The store would need entries that expire and that no query sees, and a key's shard would have to be up. |
| **Files on the voters, with a Bloom filter each** | 3.3 MB, and 0.6 MB for the latest keys | |

Every 4,096 keys, or every minute, become a [file](../crates/log/src/storage/key_files.rs). When that happens follows from the entries alone,
so all voters have the same files, and the state only lists them. A filter merely says which files to read: with 323 files, 200,000 new keys
caused 4,265 reads. So memory still sets a bound, but 7.6 times as high: by arithmetic 900 writes a second at 128 MiB, 2,400 at 256 MiB, and
11,000 at 1 GiB. Beyond it a write gets its 429 at once.

Three things needed care.

- **The leader's task must not wait for a disk.** So the files are searched before a write reaches it, and the write says up to which commit.
  If the sequencer has since let go of later keys, it is sent back. That is how terms are looked up already.
- **A key that is found must still go to the leader's task.** Answering at once looks safe, since the commit has been applied. But a follower can
  apply a commit before its leader does, and the client's next query would then miss a write that had been acknowledged.
- **A base no longer stands alone.** A voter that is sent one fetches the files that it lists, and only then lets Raft see it. Damage to such a file
  counts as damage to the base, so there is still only one way to repair a voter.

## Measured

Three real nodes of 256 MiB (7ae4600, a release build without LTO), on a machine that was busy with other work. A script sent
2,000 keyed inserts of one triple a second, over 200 connections, for 13 minutes. One run.

| | |
| --- | --- |
| writes | 1,560,000, all acknowledged |
| median and 99th percentile, minute by minute | 9 to 43 ms, and 35 to 159 ms, with no trend |
| the most `RssAnon`, sampled every 5 s | 55 MiB, and 60 after the restarts below |
| the base | 0.5 to 0.6 MB, beside 332 to 347 files of 26 to 27 MB in all |
| each voter in turn killed, its log deleted, and `ready` again | 2.4, 2.1 and 2.7 s |
| every 97th key of the last ten minutes, then sent again | 12,151 of 12,151 gave their first commit |

`cargo test -p hexad-log --test simulated keys -- --ignored` does much the same in the simulation, in about 80 s.

## The tests

Three bugs were planted: not fetching a base's files, not searching them, and not reading them at a start. Three, two and one of the tests in `keys.rs` failed.

My test of faults was wrong twice about how many files should be left at its end. First it forgot that they go only as the base moves. Then it forgot that the
log's clock loses the idle time before each change of leader, which makes keys live longer, never shorter. It now asks that all voters have the same files, and at most
eleven; a test without faults asks for exactly ten. What it asks of the keys never changed. Somebody else reviewed that.

# Versioned formats

## The problem

Nearly everything that format 12 stored was postcard, which writes fields by position and has no version. One more field in `Layout` or `Token` made
every Raft snapshot, saved layout and log entry unreadable, and the coming work adds several. Four mechanisms kept a small file safe: the manifest's
footers, the log's trailing checksum, the notes' doubled lines, and the identity's checksum of its own fields, serialised again.

## Named fields

Encoding and decoding an entry's `Effect`: a keyed write, in a micro-benchmark with a copy of the type. The least of 300 rounds, on a busy machine.

| | bytes, 5 new terms | encode, ns | decode, ns | bytes, 500 new terms | encode | decode |
| --- | --- | --- | --- | --- | --- | --- |
| postcard, as before | 104 | 134 | 133 | 4,560 | 3,673 | 2,267 |
| MessagePack (`rmp-serde`), skipping unknown fields | 207 | 354 | 450 | 4,664 | 1,411 | 1,969 |
| **the same, refusing them (`serde_ignored`)** | 207 | 345 | 887 | 4,664 | 1,416 | 4,365 |
| CBOR (`ciborium`) | 217 | 624 | 1,954 | 4,674 | 3,714 | 11,386 |
| JSON | 376 | 289 | 730 | 10,276 | 4,779 | 10,402 |

Six voters each decode an entry when they apply it, and again when they trim. So names add about 9 µs and 100 bytes to a small commit, which takes
about 3,300 µs. The slices, which hold the quads, stay postcard.

A file of 4,096 idempotency keys is read for about one keyed write in fifty. With names it had 254 KB and took 1,092 µs to decode, against 115 KB and 89 µs.
So long lists are postcard inside the named fields (`rows`): 115 KB and 91 µs.

**Unknown fields are refused.** Skipping them is usual, but an old node would then take a token that is limited to some graphs for one that is not.
Instead a new field is left out while it has its default. A writer then needs no idea of the active format, and a forgotten gate stops the old node loudly.

We did not take a versioned enum for each type (`V1(…)`, `V2(…)`). `Token` is inside `Layout`, `State` and `RaftSnapshot`, and inside `LayoutChange` and `Effect`,
so one field would copy six types, with conversions both ways for as long as a cluster may go back.

## Reading format 12

The frozen types have the names that format 13 begins with. So the conversion is generic: decode by position, encode with names, and decode that as
today's type. There is no `From` to keep up as today's types grow, and no need for their private fields, so all the frozen types fit in one file that uses nothing else.

Old and new bytes are told apart by `80 00`, a zero in two bytes. Every old file and effect begins with a varint, and postcard never writes that one.

`identity.json` stays JSON with a top-level `format`. Given anything else, the old binary calls the file damaged, and tells the operator to move the folder aside.
Hence a record has two syntaxes. Its checksum is now of the bytes, and so covers the cluster's name too.

## How we know

- The real folders of bca937f open and repair.
- A test module in bca937f itself made 4,000 random entries of every kind, with its answers and 40 Raft snapshots. Today's code replays them to the same bytes.
- The first start is cut before each write and sync on simulated disks: 948 points with power cuts on one folder, and 357 with kills on another.
- The real bca937f refuses a folder that has moved on, as `node`, `cluster up` and `recover`, and changes no byte. Its forgotten nodes stop when a recovery by this version meets them.

## What went wrong

- `serde_ignored` fails on a map whose keys are structs, and only when reading: such a record could be written and never read. Those maps are lists of pairs now,
  and a build with debug assertions decodes every record that it encodes.
- The frozen copies of those two maps were left as maps, and no old Raft snapshot opened. Both the replay and the real folders showed it at once.

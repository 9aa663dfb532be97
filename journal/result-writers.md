# Writing answers

One query in a hundred of the main job returns 100,000 rows, which is 15 MB of JSON, and exports are millions of rows.
The rule is to use libraries for whatever is not our own idea, and `sparesults` writes all four formats. So our own
writer had to earn its place.

## Both, measured

`cargo run --release -p hexad-server --example serialise` keeps the comparison: 102,400 rows of two IRIs, one thread,
best of 15, on a shared machine.

| format | MB | sparesults, ms | ours, all terms distinct | ours, each term 8 times | gzip -1 on top |
| --- | --- | --- | --- | --- | --- |
| JSON | 15.4 | 45.2 | 4.0 | 2.3 | 15.4 |
| XML | 18.7 | 38.6 | 5.4 | 2.7 | 17.5 |
| CSV | 8.3 | 5.3 | 3.1 | 1.4 | 13.6 |
| TSV | 8.6 | 5.4 | 2.6 | 1.3 | 13.4 |

We expected the gain to come from escaping each distinct term once. That is only a factor of two. Most of it, for JSON
and XML, is there with no repeats at all: we copy whole prepared pieces such as `{"type":"uri","value":"`, and test a
string for special bytes in a loop without an exit, where the library passes each key and string through a general
writer. For CSV and TSV the library is good, and we would not have replaced it for those alone.

The risk of our own writer is a wrong escape. So a property test has the libraries' parsers read back what we write,
and RDF/XML and JSON-LD, which are rare and intricate, stay with `oxrdfio`.

Compressing costs four to ten times as much as writing, and makes JSON eight times smaller. That pays on a network and
not on loopback. We do it whenever a client asks, at level 1; note that Python's `requests` asks by default.

## Large answers

An export of 10 million rows kept only 1.7 cores busy. My guess was that fetching terms and writing them should overlap (7ca27e9).
By itself that gained nothing: 10.9, 10.1, 11.2 and 9.4 s, against 10.9, 9.7 and 11.7. The profile's top was `memmove`, and 71% of that was one
instruction, the first read of a short term. A batch's text is several megabytes, and is gathered in random order twice: on the shard,
and for the rows. So (c95dd9d):

- a shard is asked for about 8,000 terms in a request, cut by bucket, so that each one's text stays in the processor's cache and idle
  threads share them;
- the writer asks for each term 16 cells ahead;
- a spool writes one chunk while the next is made. A spawned task would not do for that: tokio runs it only once its parent pauses.

| every `mentions` triple as TSV, with `curl`, in turn | f6f012b | after |
| --- | --- | --- |
| 10 million rows, an aged store on 6 slow cores, s | 11.1, 9.3 | 6.8, 7.2 |
| 4.7 million rows, a fresh store on another VM, s | 3.2, 3.0, 3.5, 3.4, 3.1, 3.0 | 2.6, 2.1, 2.1, 2.2, 2.3, 2.1 |
| "all paths" one at a time, on the first, ms | 123, 106 | 111, 104 |

The three were not measured apart. "All paths" gained little.

A later profile of 650 MB of CSV had 40% in the kernel, much of it waking the thread that writes the spool for every 120 kB. Chunks now go to that thread eight
at a time if there is memory to spare, and are read back a megabyte at a time. With the store's changes of the same time, that export took 3.8, 3.8 and 4.2 s of CPU, against 4.5, 4.2 and 4.6.
The machine was too busy for wall times to show anything, and QLever was not run again.

## Whole before the status line

The start of an answer waits in reserved memory, and the rest in a file that is unlinked as soon as it is made, so a
killed node leaves none behind. A slow reader then holds only that. A timeout on each write would not get rid of it,
as it could take a byte before each one; instead waiting uses up a store of patience, which bytes refill.

With `stream=true` a failure must write an invalid line and then break the connection. Failing the body would let the
HTTP library drop what it has not yet sent, which is that very line. So the body asks the socket to fail at its next
flush.

## Documents that expand

A body is reserved at eight times its length, and parsers report what they make beyond that. Two things escape such
counting, because they happen inside a parser: XML entities made of entities, and a long prefix repeated at each level
of a deep nest. `expansion.rs` bounds both before parsing. We have no such bound for JSON-LD, so it is written but not
read. (That estimate had holes, and the library's RDF/XML writer had too: [reading-rdf.md](reading-rdf.md) tells what replaced both.)

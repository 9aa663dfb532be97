# Writes that did something other than what was sent

Tried as a curator would use it, the store answered 204 to writes that it had dropped or misread. Each case was a part of the request that
nothing looked at. [docs/using/http.md](../docs/using/http.md) has the rules that came of it.

**Idempotency keys.** The log kept a hash of the key and its commit, so a second request under the same key was "repeated" and lost.

| option | verdict |
| --- | --- |
| hash the request into the key | Both requests would be applied. A client that changed its text between tries would write twice, and never hear of it. |
| keep a 64-bit fingerprint beside each key | Chosen. A key takes 32 bytes instead of 24, in its file and while it is among the latest in memory. By arithmetic that lowers the highest rate of keyed writes by 120 a second. |

The key's name includes the token's hash and not its name, because a name can be given out again. The refusal waits until the first
commit is durable, as the repeat always did: a leader that is deposed must not refuse a request for a commit that never happened.

**Entity tags.** A commit number would be free, and the log can already check that a graph is unchanged since a commit. But it remembers
only recent writes, so under traffic a tag a minute old would get a false 412, and after a restore the same number means other data. A hash of the
triples has neither fault. It costs a scan of the graph for each write that names a tag, and nothing for other writes.

**Names.** `/store/NAME` took its IRI from the `Host` header, and so did every relative IRI in an update. The cluster's name is no better
a base, since a restore changes it. It is now a setting with a constant default.

**Parameters.** Refusing all unknown parameters would break SPARQLWrapper, which sends `format`, `output` and `results`, and whatever gateways add.
So `/sparql` has a list of what is refused, which can never be complete. Writes to `/store` can destroy a graph, and have a list of what is allowed.

**Empty bodies.** An empty Turtle document is valid, and the specification says that putting it empties the graph. We keep that when the client
says `Content-Length: 0`, and refuse every other way in which a body can turn out to be empty.

**Later operations.** An operation sees the changes of those before it through an overlay, and only the changes that its `WHERE` clause could read were put
in. That list of reads missed that a step of length zero, deep in a path, asks whether a term is in any triple. The same list finds conflicts, so the
hole also let two concurrent updates miss each other. Its property test had five fixed paths, and now draws them at random.

| overlay | 300 operations that each replace one value, in one request (3 nodes, unoptimised build, busy machine, two runs) |
| --- | --- |
| only the changes that match a triple pattern | 0.73 and 0.74 s |
| every change | 1.8 and 2.8 s, since each operation first needs a commit that numbers the new terms |

The second row was measured by writing the predicate as a path, so it includes that path's cost. We kept the filter where it cannot be wrong, for
clauses whose reads are all triple patterns as written. A clause with a path, or one that asks which graphs exist, sees every change.

**Messages.** `println!` panics on a full disk, so a committed update exited with 101. Fixing each call would last until the next one is written. The
command line's crates replace the macro instead, and write the output that is a command's purpose with `writeln!`.

**How we know.** The differential fuzzer now sends [whole requests](../tests/tests/differential/requests.rs). While the parser still kept one base for a request, and
turned `MOVE` into an `INSERT`, it failed on 9 of its first 10 seeds.

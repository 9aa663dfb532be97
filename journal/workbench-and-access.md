# The workbench, and who may do what

## Getting YASGUI into the binary

YASGUI is published for Node.js. Our build must not need that, and the repository holds no third party's files.

| way | |
| --- | --- |
| an editor of our own (commit f6f012b) | worked, but lacked tabs, checking as you type, and sortable tables |
| `rdf-fusion-web` | a library, but its package has no YASGUI in it |
| `oxigraph-cli` as an ordinary dependency | has the files, but is a program, which cargo will not build for us; its library compiles RocksDB |
| the same under `cfg(any())`, located by `cargo metadata` | metadata leaves out a package that has no library |
| **the same, downloaded by `cargo info` and found in cargo's folder** | 21 more entries in the lock, none of them compiled |

We first rejected the last way, believing that the lock could not cover a package that is never built. It can: a
dependency for no target is locked, and `cargo fetch` brings it, so an offline build works.

At first `build.rs` searched every registry's folder under `CARGO_HOME`, so a build from vendored sources failed unless `YASGUI_DIR` was set. It now asks `cargo metadata` where a neighbour is, `hex`, and looks beside that.
It asks about a made-up package with only that dependency, since the workspace's own metadata would need the packages of its tests too. We tried the script in a small package with the same pin: after `cargo vendor`,
with an empty `CARGO_HOME` and `--offline`, it found the files. hexad as a whole was not built that way. `YASGUI_DIR` is still needed if the sources are replaced by `--config` on the command line, which a build script does not inherit.
`cargo fetch --target` leaves the package out, so an offline build needs a plain `cargo fetch`.

Reading YASGUI's source before wiring it in found three traps. The browser test has a step for each.

- It runs the text in a link's `#query=` at once, updates too. The request comes from our own origin, so any page
  could have written to a local cluster by linking to it (with YASGUI's defaults, ours did). A link now only opens a tab.
- It takes `{{name}}` in a literal for a template, and shows a value that the store does not hold.
- It shows a JSON error as `[object Object]`. So we send the requests, and it only edits and draws.

The vocabulary comes from a sample of 200,000 triples, so that opening the page is not a scan of the store. Rare
predicates can be missed. `/.well-known/void` counts exactly, as an ordinary query, and may time out on a large store.

## Tokens live in the commit log

| where | revoking | |
| --- | --- | --- |
| a file on each node | copy it to every machine | a machine that was down keeps the old one |
| triples in a reserved graph | an update | every query would have to hide that graph |
| the layout, by a record in the log | one commit | reaches every node by a way that exists already |

We took the third. At first a node that was ready believed its own layout, and revoking told every node that it could reach. We reasoned
that one which missed the news could get no snapshot either. The [independent check](independent-check.md) paused a node through a revocation:
it woke, believed the token, and *then* got its snapshot.

Now every request with such a token has the layout confirmed, as a query has its snapshot. That costs one more shared round trip to the voters, and
the telling is gone. A lease would save the round trip, but would make a revocation depend on clocks. Neither was timed.

## Pages from other origins

CORS stops a page from reading an answer, not from sending a form, and a form can hold an update. So a request with a
foreign `Origin` may only read, unless it has a `Bearer` token, which a browser never adds by itself. A page can also
point its own name at 127.0.0.1 and so become our origin; without a token, only an address or `localhost` counts.

## What real clients taught us

Nothing about the server: curl, SPARQLWrapper, rdflib, Comunica and Jena all worked against it as it was
(`tests/clients/run.sh`). Both failures were theirs. Comunica 4, as installed today, drops language tags from any JSON
answer, as it mixes two versions of its term factory; we test version 5. Debian's Jena cannot start until some of its
own resources are put on the class path.

## What running the systemd unit taught us

It had passed `systemd-analyze verify`, and failed as soon as it was run (`tests/systemd.sh`). Keys are readable only by
their owner, and the instructions never said to give them to the unit's user, or to make that user. And with the default
pause between restarts, systemd tried five times within a second or two and then gave up for good.

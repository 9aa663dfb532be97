# The workbench, and who may do what

## Not YASGUI

The plan was YASGUI, built into the binary, with no Node.js in the build and no third party's files in the repository.
That needs a crate that ships it. We found one, `oxigraph-cli`, but it is a program without a library, so cargo will not
make it a dependency. A build script could have cargo download it and reach into the cache, but then the build would
depend on the network and on a file that the lock does not cover.

So the editor is ours, and small: a text area over a coloured copy of its text, completion from the store's own classes
and predicates, and a mark where the node says that the syntax is wrong. It lacks YASGUI's tabs, checking as you type,
and sortable tables. YASGUI hosted anywhere can still be pointed at `/sparql`, which allows CORS. The plan and the
cluster would have been our pages in any case.

The vocabulary comes from a sample of 200,000 triples, so that opening the page is not a scan of the store. Rare
predicates can be missed. `/.well-known/void` counts exactly, as an ordinary query, and may time out on a large store.

## Tokens live in the commit log

| where | revoking | |
| --- | --- | --- |
| a file on each node | copy it to every machine | a machine that was down keeps the old one |
| triples in a reserved graph | an update | every query would have to hide that graph |
| the layout, by a record in the log | one commit | reaches every node by a way that exists already |

We took the third. A node's layout may be old just after it starts, so until it is ready it asks the log before it
believes a token; and it asks before it refuses one, so a new token works everywhere at once. Revoking tells every node
before it returns. A node that is cut off can believe a revoked token until it notices, but it cannot get a snapshot or
commit anything in that time.

## Pages from other origins

CORS stops a page from reading an answer, not from sending a form, and a form can hold an update. So a request with a
foreign `Origin` may only read, unless it has a `Bearer` token, which a browser never adds by itself. A page can also
point its own name at 127.0.0.1 and so become our origin; without a token, only an address or `localhost` counts.

## What real clients taught us

Nothing about the server: curl, SPARQLWrapper, rdflib, Comunica and Jena all worked against it as it was
(`tests/clients/run.sh`). Both failures were theirs. Comunica 4, as installed today, drops language tags from any JSON
answer, as it mixes two versions of its term factory; we test version 5. Debian's Jena cannot start until some of its
own resources are put on the class path.

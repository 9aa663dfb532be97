# Starting a thousand nodes on one machine

## Addresses

Each local node needs a loopback address of its own, and clusters on different `--port`s must not collide. The usual
answer, `PORT + i`, makes a cluster of 1,000 take 2,000 ports, and collide with one on the next port. Putting the port
into the address does not fit: 16 bits and 10 bits, in 24.

So every listener of a cluster has the *same* port, on a different address: clients at `127.0.x.y`, peers at
`127.N.x.y`. That has a second use. A firewall rule on a node's `address` cuts it off from its peers and leaves it open
to clients, which is just the state in which a test wants to ask it for a stale answer.

## Which nodes are running

A pid file alone cannot tell: the process may be a zombie that nobody reaps, or another one since a reboot. The launcher
locks the file and gives it to the node as its standard input, and the kernel releases the lock however the node ends.
The file is outside the node's folder, since tests wipe that and restore old copies.

A node that was killed a moment ago still holds its lock. So `up` waits a little for nodes that hold a lock and do not
answer, and starts any that exits while it waits.

## Figures

`hexad cluster up --nodes 1000 --memory 256MiB`, on a shared 32-core machine at a load of 60 to 110. Processor time is
from each thread's `schedstat`, over 6 to 10 s, beginning 5 to 12 s after the start.

| | first version (mimalloc) | now |
| --- | --- | --- |
| until all are ready | 7.0 s | 3.1 s, 7.2 s, 9.3 s |
| `cluster status` | 0.6 s | 0.3 s |
| `RssAnon`, median and largest | 9.5, 27.3 MiB | 3.6, 19.4 MiB (21.3 in one run) |
| threads, median and most | 3, 4 | 4, 5 |
| cores, idle | 0.65 | 1.56 |

The largest nodes have over 2,000 connections. Of the 1.56 cores, 0.1 is the allocator's guard; why the workers now take
more than they did, we have not found out.

A node gets three times its share of the cores as worker threads, because a query keeps to a third of the nodes. That is
reasoned, not measured; `--set threads=N` overrides it.

## Found by tests

- With `--certificates`, `up` read the authority's certificate before it had made it.
- The CORS preflight got a 405. Our handler for wrong methods, added last, had replaced the one that the CORS layer
  wrapped. Simple requests from other origins worked, so only a test that sent a preflight showed it.

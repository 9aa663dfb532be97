# D11: A slow server of JSON-LD contexts stopped a node's other work

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

Each document waited for its context on one of the node's 16 blocking threads, so sixteen of them stopped all that needs one.

The reading now ends when a context is missing. The context is fetched without a thread, and the document is read again. A fetch may take 20 s, and documents that are long, compressed or have remote contexts
share 8 of the threads.

The cost is that a node reads a document once more for each remote context that it names, and that a context which takes over 20 s gets a 400.

Test: `documents_that_wait_for_their_contexts_hold_no_thread` in `published_data`.

The reproduction script exits with 1 on 3cbfda1, and now with 0.

**Attempts to break it.** By reading only: no blocking thread waits for a context. The look-up of its server's name did hold one; see [G5](g5-silent-name-server.md).

On a node of 128 MiB, 40 small documents or 40 `LOAD`s that waited held up nothing. With 150, or with 40 documents of 30 kB, they used up their client's share of memory, so that some of that client's other writes waited or got a 429, as behind any of its slow requests. Queries and short updates passed.

That is now fixed too. Documents whose context has taken over a second may together hold half of a client's share, and half of everybody's; one more gets a 429, unless it is the only one. In the same cases the client's other writes took at most a second, where they had
got a 429 after eight (`documents_that_wait_for_their_contexts_leave_memory_for_their_clients_other_writes`, which fails without that). The cost is those 429s, from about 60 small documents at once at 128 MiB, even if their server would have answered in time.
The same holds for a `LOAD` whose document itself takes over a second (`loads_that_wait_for_their_documents_leave_memory_for_their_clients_other_writes`, which fails without that).

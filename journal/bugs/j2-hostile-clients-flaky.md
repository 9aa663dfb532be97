# J2: `hostile_clients` fails now and then, because of a real bug

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

The tests' own prompt client could be closed in place of the crowd. That is [E9](e9-prompt-client-closed.md), which is fixed in the server. The tests' limits and timing are unchanged.

`streams_that_are_not_read_make_way` also has its crowd of eight again, which bb08fbe had halved (part of J5). With eight, the fifth stream got a 429 because the four before it had
not yet been unread for long enough to be closed. Such a stream now waits up to 20 s for its turn. No more may wait than the limit on streams, so a flood is still refused at once.
It costs that many more running queries during a flood: two on the smallest node.

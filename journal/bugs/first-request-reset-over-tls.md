# A long first request over TLS was reset

In [the run at full size](../runs/forty-billion.md), about 330 of a benchmark's first 400 writes got "connection reset by peer". They were repeated, and nothing was lost. Queries were spared.
It had shown in a rehearsal too, 48 times, where I took it for overload. That the count followed the number of new connections gave it away.

A stranger's handshake may have 12 KiB, and bytes were counted until the library reported it finished. But the library reads on until it has a whole record of data, which may be 16 KiB.
So a request of over 11 KB was refused if it had arrived by the time that the node read the handshake's last message. An idle node on loopback wins that race.

At the limit the socket now pretends once to be empty. The library then returns a handshake that is finished, and one that is not fails at its next read. Raising the limit by a record would have let each stranger hold more than twice as much.
The test is `a_long_request_right_behind_the_handshake_is_read_but_a_long_handshake_is_not`.

# J39: expired and revoked tokens still worked

**Found by** a reader of the journal, and reproduced by a tester. A `PUT` whose body came after the revocation replaced a graph. An expired token wrote through a node whose clock was behind. An administrator's token of five seconds made one that never expired.

**Cause.** Rights were checked once, on a request's head, by one clock.

**Fix.** A request's task has a `Warrant`, which `Log::append` sends along and the leader checks, so no commit follows its token's revocation. A query is checked when it starts and when it ends.
Expiry goes by the later of the node's clock and the median of the voters'. The leader's alone would have failed whenever the slow node led. A stored token adds none that outlives it.
A JWT is exempt from that, or an administrator who logs in for five minutes could make no token of any use.

**Tests.** `tests/tests/access/under_way.rs`.

**Cost.** A few bytes in each record that is sent, and none in the log. While a voter is frozen, tokens that expire wait 250 ms every ten seconds. An update that outlasts its JWT is refused.
A record that is sent just before the expiry may commit up to five seconds after it. A long answer that is streaming is broken off only at its end.

# I21: a node that could not be dialled said that it was ready

**The problem.** A node whose renewed certificate lacked its address could dial out, so it caught up and answered `/ready` with 200. The documented rolling restart went on to the next voter, and the log lost its majority.

| option | verdict |
| --- | --- |
| Note the leader's `AskStatus` calls | Shows nothing of the other voters, one of which leads next. |
| Wait for a connection from every member | n² connections, and one dead node keeps all others unready. |
| A new message that asks for a call back | Unknown to the nodes of the last version, beside which a rolling upgrade restarts. |
| **`AskTwin` with no address of one's own** | Built. It already makes the peer dial the address in its layout, in every version since format 13. |

The node needs the call of the leader, of two random members and, if it votes, of all voters. Those other than the leader count only if they answer within half a second that they run, so a dead zone keeps nobody unready.
That is three or four handshakes for a member, once at each start.

A voter that became unreachable later went on saying that it was ready, over the connections that it had (KN70). It now has one other voter call it back every 10 s, and is unready if none of those that answer can.
It takes all of them, so that a voter which cannot dial out does not make the running ones unready. It still keeps a restarted one so, and rightly: the two could not elect a leader if the third were restarted next.

The peer's dial had a limit of 1 s, with which no node became ready where connections take 3 s to open. A call back has 10 s. A peer of format 16 keeps its 1 s.

A call back at first went only to the address in the layout, which is the one in the node's own file. Three nodes that each listed themselves as `0.0.0.0` worked on 7c73128f, and were then never ready.
It now also goes to the address in the peer's file, as any connection does. A peer that runs 7c73128f still tries only the first.

**Tests.** replicas: `reachability`. For KN70, `tests/known_bugs/fixed/KN70-unreachable-node-stays-ready.py`. A simulated test for it was removed, since it passed without the fix too.

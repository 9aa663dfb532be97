# Six known limits of access, looked at again (KN44, KN50, KN53, KN57, KN59, KN61)

They were listed from the journal and the manual. This is by reading; no code was changed for them.

| limit | verdict |
| --- | --- |
| A limited token's list of commits lacks others' commits to graphs that a purge has erased (KN44). | **No fix is possible** for a rule that the cluster first sees after the purge. Whatever could tell if an erased name matches any rule gives the name away, a letter at a time. The list [says after which commit it is complete](S13-purge-empties-a-tokens-log.md). |
| That list may lack a commit of over 1,024 graphs after a recovery (KN44). | **Not reproduced.** The case that showed it passes, as `fixed/J28-recovery-just-after-a-load.py`. [What is left](J28-recovery-loses-a-list-of-graphs.md) takes a store that keeps less history than the layout promises, within seconds of such a commit. No such case was built, and nothing shows that there is none. |
| Hidden graphs show in commit numbers, times and memory (KN50). | **It breaks no promise.** What is promised is the answer of a store without those graphs, and the manual names these three beside it. Nor can they be hidden in one store: a commit's number is promised to be the same for every client, and cores and memory are shared. |
| A write token's slow load holds up a purge (KN53). | **It breaks no promise.** A purge is promised to wait for open loads, and to have erased all once it returns. It has not returned, and says what it waits for. The wait is bounded by `confined_load_time_max`. `J44-open-load-holds-up-a-purge.py` is still expected to fail. |
| Every user of the machine administers a cluster without tokens (KN57). | **It breaks no promise.** Strangers and web pages are promised to be kept out, and they are. |
| Tokens travel in clear without certificates (KN57). | **It breaks no promise.** Without certificates a node listens only on loopback, unless the operator writes `insecure = true`. |
| With `anonymous_role`, a limited client escapes its limits by sending no token (KN57). | **No fix is possible.** That request is the same bytes as a stranger's, to whom the operator has given the role. |
| A page in a browser that sends no `Sec-Fetch-Site`, and hides its name or its languages, can time a query on a cluster without tokens (KN59). | **No fix is possible** without tokens. Such a request has no header that `curl` or Qt does not send, and those must be answered. With tokens, and no `anonymous_role`, it is refused. |
| A restore brings back a token that was revoked over 32,768 revocations ago (KN61). | **It breaks no promise,** which is of the last 32,768. A restore names each token that it adds. |
| After `recover --undo`, only one machine knows of later revocations at first (KN61). | **No fix is possible** on the other machines. They were down during the recovered epoch, so their folders are those of a cluster that was never recovered, and that must start without one machine. The promise asks for that machine to be started first. |
| A JWT cannot be revoked (KN61). | **It breaks no promise.** A JWT is promised to end with its `exp` and with its key, and it does. |

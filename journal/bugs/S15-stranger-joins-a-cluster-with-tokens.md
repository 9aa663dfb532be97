# S15: any local user became the administrator of a cluster with tokens

**Found by** the tester of access. Another user read the cluster's name at `/ready`, and started a node whose file had his own first token and a higher
`access_version`. His token then worked and the owner's did not. He could also take the address of a node that was down, and be sent its data.

**Cause.** Without certificates, the peer port asked only for the cluster's name.

**Fix.** The nodes share `peers.key`, and with tokens they speak mutual TLS with a certificate that each makes from it (`runtime/src/network/admission.rs`).
From format 16 nothing else is accepted or dialled, and unproven connections are closed when tokens or that format come. An empty node demands the proof until a
proven peer tells it that the cluster is older. `hexad cluster upgrade` is refused while a member has another key, since it would split the cluster.

| option | why not |
| --- | --- |
| A challenge with an HMAC | Whoever holds a dead node's address can relay it, and then keep the connection. TLS is also a library call. |
| Ask the kernel whose socket the peer's is | It needs no step and no format, but does nothing for tokens with `insecure` on several machines. |
| Derive the key from the first token's hash | Whoever had a replaced first token could still join. |
| Require certificates | Clients would have to change to HTTPS, and the change cannot be rolled. |

None of these was built.

**Tests.** `tests/tests/access/peers.rs`, and `nodes_with_different_keys_work_together_and_get_one_key_by_the_upgrade`.

**Cost.** Such clusters now pay for TLS between nodes, which was not measured. Turning tokens on breaks the connections between nodes once. Machines need the file copied.
The hole stays open until `hexad cluster upgrade`, since old builds can prove nothing. Clients still speak plain HTTP.

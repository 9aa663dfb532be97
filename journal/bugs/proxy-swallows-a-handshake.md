# Behind a TCP proxy, a node stayed away after a cut

Status: fixed

Found by: the tester of [the fixes of connections](Y3-cold-connections.md).

**How it showed.** A node stayed away for 8 s after a cut had healed.

**Cause.** A late handshake is kept for up to 30 s, and no other is made, since the peer's machine has answered. But a proxy answers dials, and keep-alives, during a cut too. A dial that it never passes on looked like a slow peer.

**Fix.** A second after a handshake has failed its callers, a spare is tried beside it, and has one second. A slow peer fails that, and the first handshake goes on undisturbed.

**Rejected.** A spare for every late handshake is the storm that Y3 ended. So a node makes one at a time, and after a failure waits for so long that a whole cluster wastes about 16 a second at most. After a success the next follows at once.

**Cost.** Those 16 handshakes. A handshake that was swallowed just before the healing still takes 4 s to get its spare, or 5.5 s with TLS. In a large cluster, or beside frozen peers, the turn can come later.

**Test.** runtime: `a_handshake_that_a_proxy_has_swallowed_does_not_keep_a_healed_peer_away`, which fails without the fix. The tester's own script was not kept.

# `hexad update` called a key new that it had sent before the recovery

Status: fixed

Found by: a tester of [the first fix](J26-first-sending-after-a-recovery.md).

**How it showed.** A proxy lost the answer to a write, and sent it again after a recovery that lost its key. The command copied `Hexad-New-Key` from the 503, and the write applied twice.

**Cause.** It took "I made this key" for "it was not sent before the recovery".

**Fix.** The 503 says for how long the node has served, in `Hexad-Recovery-Age`. The command vouches only if it has waited for less than that, and otherwise exits with 3. No two clocks must agree.
Asking for the recovery's id first would do too, but costs every update a request.

**Cost.** After such a recovery, an update that reaches a node before it serves also exits with 3.

**Test.** tests/known_bugs/fixed/J26-proxy-repeats-across-a-recovery.py.

# A JWT that expired during a keyed write locked its repeat out

**Found by** a tester of the fix that [keeps refusals](l-1-sending-dated-too-late.md), which brought it. The repeat with a fresh JWT got "403 this request was refused when it was first sent".

**Cause.** The expiry's 403 counted as a verdict on the request, and all JWTs of a subject share their keys.

**Fix.** A keyed write gets a 401 for it, which is not final and is not kept. To leave it a 403 and not keep it would let a write be applied after a final status. A revoked token keeps its 403: its keys are its own.

**Test.** access: `a_keyed_write_that_outlasts_its_jwt_is_taken_with_a_fresh_one`.

**Cost.** None.

# S21: `recover --zone --roll-back` brought back a revoked token

**Found by** the tester of access. A token was revoked while a zone was down. After a recovery from that zone it worked again, although the folders that were set aside showed the revocation.

**Cause.** Those folders were only evidence for the refusal. Nothing was taken from them.

**Fix.** The recovery writes the revocations that they show, and a replaced first token, to `withdrawn.json` in each survivor's folder. The node honours that from its first request, and commits it before it registers.
To put them in the recovered layout would have been shorter. But each machine sees other folders, so machines would have built different layouts under one epoch.

**Test.** `a_recovery_keeps_a_revocation_that_only_the_folders_set_aside_know`.

**Cost.** One more file and commit. A machine that saw no such folder accepts the token until a node with the note has reached the log.

# Z8: an administrator whose JWT listed all graphs got a 403

**Found by** a tester of outside software. Providers merge the claims of a user's groups.

**Cause.** An administrator was let in only if both claims were absent, or both full.

**Fix.** For that role, a claim that is missing, null or empty stands for all graphs. One that lists only some is still refused.

**Test.** `a_jwt_gives_exactly_the_rights_of_its_claims`.

**Cost.** None.

# S7: the replaced first token retired a node, through one that was cut off

**Found by** the tester of access. `POST /admin/lost` got a 204 around the time of the healing. Likewise `/admin/cluster` showed other nodes' running queries.

**Cause.** These paths work without the log, by the policy that the node last heard of. They then went on with a healed network, and never looked again.

**Fix.** The order's commit has [a warrant](J39-expired-and-revoked-tokens-still-work.md). Both paths also fetch any newer layout that a peer reports, and check the client against it before they declare or show anything.

**Test.** `a_request_ends_with_the_rights_of_its_token` replaces the first token under a request. The race with a cut was run only with the tester's script.

**Cost.** `retire --lost` waits up to 1.5 s more for a silent voter. Requests under way get a 503 when the policy changes.

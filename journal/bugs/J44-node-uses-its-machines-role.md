# J44: a node without S3 keys would act under its machine's role

**Found by** reading the code. It was never run against a metadata service.

**Cause.** The library falls back on the instance's credentials if it is given none.

**Fix.** A node opens a bucket only with the client's keys, or with `AWS_SKIP_SIGNATURE=true`.

**What is left.** A write token's open load still holds up splits and purges, until `confined_load_time_max`. For purges, `tests/known_bugs/J44-open-load-holds-up-a-purge.py` shows that.
A slow pipe does not, since the input is read before the load opens. An open load holds ids that an erasure could take, and files that a split cannot cut. So either must wait, or end a load that may be sound, which a shorter setting does.
For a purge, no third way is left. The load's staged files may hold the deleted text, so the purge cannot report its end while they exist, and without them the load cannot commit. The manual promises that it waits. An administrator who cannot wait revokes the token.

**Test.** `a_node_opens_no_bucket_under_its_machines_own_role`.

**Cost.** Whoever relied on the nodes' role must export keys for the command.

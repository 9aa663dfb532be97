# T2: a backup whose chunks had gone exited with 0

- **Found by** the independent test of backups.
- **Showed** as a latest backup that could not be restored, after its place was remounted or deleted while it ran.
- **Cause.** The command looked only for each shard's list of chunks.
- **Fix.** It looks for every chunk just before it writes the manifest, and for the marker and the manifest afterwards.
- **Failed attempt.** A `HEAD` alone took a passing 400 for final, since its reply has no body. A failed `HEAD` is now followed by a `GET`.
- **Test.** `one_whose_chunks_have_gone_fails_and_writes_no_manifest`.
- **Cost.** A `HEAD` or `stat` for each chunk, 32 at a time. It was not measured.

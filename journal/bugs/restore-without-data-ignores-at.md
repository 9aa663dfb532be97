# `restore --no-data` ignored a wrong `--at`

- **Found by** the independent test of the operator's tools.
- **Showed** as the prefixes of a backup in N-Quads of another commit, with exit 0.
- **Cause.** Only the restore of quads compared the commit.
- **Fix.** The function that reads the manifest compares it.
- **Test.** `a_restore_without_data_refuses_a_wrong_commit`.
- **Cost.** None.

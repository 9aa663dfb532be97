# The repeat of a compressed document got a 422 after the upgrade

- **Found by** the independent test of X9's fix.
- **Cause.** The log had the fingerprint of the bytes, and the repeat that of the text.
- **Fix.** A repeat is known by either, and so is a kept refusal.
- **Test.** old_folders: `a_compressed_document_is_known_again_after_the_upgrade`.
- **Cost.** A keyed document that is long or compressed is hashed twice.

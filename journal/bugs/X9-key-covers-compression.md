# X9: a keyed repeat got a 422 if its file was compressed anew

- **Found by** the independent test of clients.
- **Cause.** The fingerprint covered the stored bytes, and gzip's header has the time.
- **Fix.** It covers the text (`server/src/fingerprint.rs`), from format 16 on, since all nodes must agree. A damaged file counts as its bytes.
- **Test.** `proxies_and_repeats::a_repeat_may_be_compressed_anew`.
- **Cost.** A keyed compressed document is decompressed twice more. One that is first sent before `hexad cluster upgrade`, and repeated after it, [got a 422 at first](compressed-repeat-across-the-upgrade.md).

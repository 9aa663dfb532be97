# X2: a piece of a URL turned the guard of language tags off

- **Found by** the independent test of the fix for whole URLs.
- **Showed** as a clean-up with `ENCODE_FOR_URI(LANG(?l)) != "en-GB"` and `CONTAINS(STR(?s), "/en-gb/")`, which deleted the label that it spared.
- **Cause.** The guard passes an update that has both spellings, and took the piece for the second.
- **Fix.** A text with a slash and no capitals is no spelling.
- **Test.** `tests/known_bugs/fixed/X2-piece-of-a-url.py`.
- **What remains.** A bare `"en-gb"` that never meets a tag still counts as the second spelling.

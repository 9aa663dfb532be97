# X2: a piece of a URL turned the guard of language tags off

- **Found by** the independent test of the fix for whole URLs.
- **Showed** as a clean-up with `ENCODE_FOR_URI(LANG(?l)) != "en-GB"` and `CONTAINS(STR(?s), "/en-gb/")`, which deleted the label that it spared.
- **Cause.** The guard passes an update that has both spellings, and took the piece for the second.
- **Fix.** A text with a slash and no capitals is no spelling.
- **Test.** `tests/known_bugs/fixed/X2-piece-of-a-url.py`.
- **What remains.** A bare `"en-gb"` that never meets a tag still counts as the second spelling, and so do `"?hl=en-gb"` and `"en-gb.ttl"`: `X2-piece-of-a-url-without-a-slash.py`.
- **Cost.** A sound update with `"en-GB/en-US"` and `"en-gb/en-us"` gets a 400: `X2-both-spellings-with-a-slash.py`. The independent test of this fix found both.
- **Tried, and undone:** [counting a text only if it meets a tag](../variants/second-spellings-that-meet-a-tag.patch), in place of the rules for URLs. Of 80 updates that its independent test aimed at it, it stopped 5 losses, but added 10 and refused 18 sound ones. A `SELECT` with 50,000 values and 200 `BIND`s also took 465 MiB of a budget of 256.

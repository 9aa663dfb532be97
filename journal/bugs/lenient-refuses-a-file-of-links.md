# `--lenient` refused a file of links for one stray quote (fixed)

- **Found by** the independent test of [the fix for a literal that is never closed](J32-bad-input-is-stored.md).
- **Showed** as "this literal is never closed" for 200 links, of which one had a `"` in an IRI. The lines ended in a tab and a dot, a dot alone, or a comment.
- **Cause.** That check knew a statement's dot only after a space and at the very end, and took any quote for a literal's.
- **Fix.** Any dot at the end or before a `#` counts, and a quote inside `<…>` begins no literal. The older checks are unchanged.
- **Test.** formats: `a_stray_quote_in_a_file_of_links_costs_only_its_line_however_that_ends`.
- **Cost.** An unclosed literal whose first line ends a sentence looks like a statement that lacks a quote. Its later lines are stored, as they were before that fix. `J32-bad-input-is-stored.py` shows it, and is expected to fail.

Its independent test damaged one line in each of 400 files. 9 were refused, against 111 before this fix, and 3 by 0.2.0. In all three, a literal of several lines that is closed by `".# c` has its inner statement stored. No fix of that was tried.

# A search found the end of a very long word

- **Found by** the independent test of search's fixes.
- **How it showed.** A text matched a word that it had only as the end of a run of over 4 KiB of letters.
- **Cause.** Such a run was cut where its buffer was full, even within a word.
- **Fix.** It is cut between words, and an overlong word is shortened.
- **Test.** `words::a_long_run_of_letters_is_cut_only_between_words`.
- **What remains.** Existing indexes are not built again. Every candidate is tested, so they give no extra match, but still miss a word that lay across such a cut.

# Z2: Thai and kana were searched for as loose letters

- **Found by** the independent test with outside programs.
- **How it showed.** ยา found ชาย, がん found まんが, and ガン found カン.
- **Cause.** Unicode's rules cut these scripts after each letter, and marks for tone and voicing were dropped as accents.
- **Fix.** The index still gives candidates by letters, so none is rebuilt. The filter then wants each run in one piece, after NFKC. Keeping a run as one word was rejected: a sentence would be one word, and nothing in it could be found.
- **Test.** `a_run_of_thai_or_kana_is_found_only_in_one_piece`.
- **Cost, and what remains.** Such a search normalises each candidate. A run is also found inside a longer word, since there is no dictionary.

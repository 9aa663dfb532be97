# In a mixed cluster, a search in kana or Thai gave neither version's answer

- **Found by** a tester of [the fix for such searches](z2-thai-and-kana.md).
- **How it showed.** With one new node among five of 0.2.0, がん found 753 rows. New nodes alone find 500, and old ones 1,000.
- **Cause.** The fix changed what the function `HasWords` means, and each node evaluates that for its own shards.
- **Fix.** `HasWords` means what it did. The new rule is `HasWordsAndRuns`, which the planner sends from format 16 on. Letting each worker go by its own format was rejected: a query that runs during the upgrade would still mix the rules.
- **Test.** `kana_are_searched_for_as_loose_letters_until_the_upgrade`.
- **Cost.** The stricter search begins with `hexad cluster upgrade`, not with the new binary.

# The repeat of a committed write got a 400 if its body broke off

- **Found by** a tester of keys.
- **Showed** as a final refusal, after which a new key would apply the write twice.
- **Cause.** Only bodies that had met a limit were compared with the key's state.
- **Fix.** Every unread body is. With an unused key, one that breaks off gets a 408, which is not final.
- **Test.** writes: `a_body_that_breaks_off_says_nothing_against_its_other_sendings`.
- **Cost.** Such a refusal waits for the look-up.

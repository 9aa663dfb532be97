# A search refused names such as `Ca(2+)-ATPase`

- **Found by** the independent test of Q1's fix.
- **How it showed.** That name, `NAD(P)H:quinone`, `Trp53 -/-` and `Asthma: a review` got a 400. They had been found before.
- **Cause.** Every sign that Lucene would read as an operator was refused, even where nobody would mean one.
- **Fix.** In `text/src/lucene.rs`, a hyphen is no operator before signs alone, or straight after brackets that are part of a name. A colon names no field after a capital, or before a space in a title.
- **Test.** `lucene::names_and_the_other_forms_find_their_words`.
- **Cost.** It is a judgement from the text. `(BRCA1)-mutant` and `LABEL:a` are searched as two words.

# D4: `--lenient` made up triples from damaged Turtle and TriG

Status: fixed

`:Acme_Inc.(US)` stored `:Acme_Inc`, and text in a badly quoted string was stored as triples. The reader guessed where a bad statement began and ended.

It no longer guesses. It leaves out only a triple whose IRI or language tag is invalid, and any other error fails the load, an undeclared prefix included. So does an invalid IRI that seems to lack its `>`
and to have swallowed other tokens. A prefix that stands for an invalid IRI makes every name with it invalid. `en_US` is one invalid tag, and a bad escape makes one invalid IRI.

The cost is that Turtle with bad syntax must be repaired before it loads. N-Triples and N-Quads still skip lines, each of which is a statement by their grammar.
But a literal with raw line breaks may hold a line that looks like one, so the load fails where such a literal seems to end (`a_line_of_a_literal_is_not_taken_for_a_statement_of_n_triples`). That check sees one
block of 512 KiB at a time, and misses a literal whose statement-like lines are all in the block before its end.

Tests: `a_piece_of_a_bad_statement_is_never_taken_for_a_triple` and `turtle_with_one_character_damaged_gives_no_triple_that_was_not_written` in `syntaxes`. The tests which demanded that
bad statements be skipped are gone, or now demand a refusal.

The reproduction script exits with 1 on 3cbfda1, and now with 0.

# D4: `--lenient` made up triples from damaged Turtle and TriG

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

`:Acme_Inc.(US)` stored `:Acme_Inc`, and text in a badly quoted string was stored as triples. The reader guessed where a bad statement began and ended.

It no longer guesses. It leaves out only a triple whose IRI or language tag is invalid, and any other error fails the load, an undeclared prefix included. So does an invalid IRI that seems to lack its `>`
and to have swallowed other tokens. A prefix that stands for an invalid IRI makes every name with it invalid. `en_US` is one invalid tag, and a bad escape makes one invalid IRI.

The cost is that Turtle with bad syntax must be repaired before it loads. N-Triples and N-Quads still skip lines, each of which is a statement by their grammar.
But a literal with raw line breaks may hold a line that looks like one, so the load fails where such a literal seems to end (`a_line_of_a_literal_is_not_taken_for_a_statement_of_n_triples`).

Tests: `a_piece_of_a_bad_statement_is_never_taken_for_a_triple` and `turtle_with_one_character_damaged_gives_no_triple_that_was_not_written` in `syntaxes`. The tests which demanded that
bad statements be skipped are gone, or now demand a refusal.

The reproduction script exits with 1 on 3cbfda1, and now with 0.

**Attempts to break it.** Seven ways still made a triple up from N-Triples or N-Quads: a literal that spans two blocks; one whose last line is itself a statement, or has
a comment; one with a stray quote in its first line, in `'''`, or begun on a line of its own; and a quad that is broken after its subject. The thread that cuts the blocks
now follows an open literal through the whole text, and refuses all of these, and TriG's braces too
(`a_literal_with_a_statement_in_it_is_found_however_long_it_is_and_however_it_ends`, `a_quad_of_several_lines_does_not_become_a_triple`). That thread now looks at every
line of a lenient load; the speed was not measured. Files with fourteen kinds of bad line, alone and mixed, still load. It remains a judgement from quotes: a literal that
is never closed cannot be told from a line that lacks its quote.

**Independent check of the changed tests.** lenient.rs had dropped some texts along with the skipping: unclosed terms before a carriage return, a directive inside a
string, and a cut after a dot in a string. They are back, and must be refused.

Twenty-eight more documents in Turtle, TriG and RDF/XML had an invalid base, prefix, graph name, namespace or language, or an IRI or a tag that ran into the next token. Each failed, or gave exactly its valid triples.

# A SERVICE at Virtuoso silently lost the solutions for some values

Status: fixed

Found by: a developer who attacked the fix for [C7](c7-service-values.md) with a real Virtuoso 7.2.5.

**How it showed.** Joined with the same 700 triples at Virtuoso, a query got 200 and no rows if the shared values had a language, or were written there as `"a"^^xsd:string`. `NaN` found nothing either.

**Cause.** hexad sends its values as `VALUES`, and relied on the endpoint to match them as terms. Virtuoso follows RDF 1.0, where a string has two spellings. It finds nothing for a literal with a language in a block of several rows, and it matches
numbers by value.

**Fix.** In `crates/exec/src/operator/service.rs`, a string is sent in both spellings, with a filter that drops the second at an endpoint for which they are one term. A row with a language has a block of its own, in a `UNION`
of at most 128, since Virtuoso refused 512. `NaN`, and any string after a row's second, is sent as `UNDEF` and compared here. If an endpoint refuses even those, [`SILENT` does not hide it](silent-hides-a-refusal-of-our-values.md).

**Cost.** Requests with strings are up to four times as long, and those with languages are more and slower: the 700 rows took 1.0 s in a development build, where the wrong answer had taken 0.3 s in a release build (one run each, on a busy machine).
A single request, for blank nodes in the answer, has as many blocks as rows: with 3,000 labels Oxigraph took over 12 s in place of 0.2 s, and Virtuoso refuses 600, which gives a 400.

**Tests.** In `federation`: `a_string_finds_its_typed_spelling_at_an_endpoint_that_tells_the_two_apart`, `a_literal_with_a_language_is_sent_in_a_block_of_its_own` and
`an_endpoint_is_not_sent_more_blocks_than_it_takes_and_silent_does_not_hide_it`. Each fails without the fix. Against the real Virtuoso, 24 joins of 1, 5 and 700 rows now give the right counts; 1b3696b got 16 of them wrong.

**Attempts to break it.** A tester of the fix found that it brought a new bug: in a block of several rows, Virtuoso matches a string of 256 bytes or more under both spellings, so each row came twice. Such a string now has blocks of its own.
The same tester found that Virtuoso gives a literal back as an IRI if another branch of the `UNION` has an IRI for that variable. Rows that differ so now go in different requests
(`a_long_string_has_a_block_of_its_own_and_no_union_mixes_iris_with_literals`, which fails without these). Then 1,750 random joins with the real Virtuoso, on one to three variables with eight kinds of term, all gave the right count.
Of the first 250, 1b3696b got 148 wrong, and the first fix 49. 
The tester's own 3,774 joins then showed two more: an integer was dropped beside a decimal, and rows that must go in one request, for blank nodes in the answer, could not be parted. A request
with a `UNION` leaves out the variables with typed literals and those whose values differ in type, and they are compared here (`no_union_mixes_the_types_of_a_variable_even_in_a_single_request`, which fails without that). That can make its answer much larger: the whole
pattern, if no variable is left.
A third tester found that Virtuoso matches a variable's only value by value, and gives that back in place of the stored one: `1` found the subject of `true`, also on 1b3696b. A block with a typed literal now has a further row that
joins with nothing (`a_typed_literal_is_never_the_only_value_of_its_block`, which fails without that). These are all ways around one engine's wrong answers to valid queries. Another engine may have others, which hexad would believe.

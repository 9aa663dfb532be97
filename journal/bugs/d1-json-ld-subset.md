# D1: JSON-LD in which a type has its own context was stored with missing or wrong triples

Status: fixed. [All of JSON-LD](../json-ld-whole.md) has since taken the subset's place.

Found by: the review of 3cbfda1 that drew up the list of bugs.

A node with two types that each had a context got only one of them, and a type's context missed or reached the wrong nodes. The load exited with 0.

The cause was that hexad trusted `oxjsonld`, and refused only a list of shapes that it was known to misread. That list could not be complete.

hexad now accepts only the subset that [docs/using/loading.md](../../docs/using/loading.md#json-ld) lists, and any other feature is an error that names it and says to expand or flatten the document.
The library no longer reads input. Checking the subset needs the active context at each place, and with that at hand one walk gives the quads. It also counts its own memory, where the
library's could only be estimated (D8, D9), and sees each statement alone (D5). Where the specification and the usual processors differ within the subset, as for a property's context that means
something else when it is applied twice, the document is refused. Three things go beyond the subset that was first proposed, because tools write them: a container of `@language` with `@set`, a JSON
literal that is null, and aliases in the first context of a node that has no context above it.

The cost is that valid documents with type-scoped contexts, `@nest`, `@included`, `@import`, null contexts or maps of nodes are refused. Speed was not measured.

`tests/json_ld/run.sh 100000 200000` read 100,000 random documents with hexad, jsonld.js 9.0 and PyLD 3.3, and found no fault:

| documents | outcome |
| ---: | --- |
| 48,328 | accepted, and read as both do |
| 8,646 | accepted, and read as jsonld.js does; in a sample, PyLD nearly always failed on them, as on a null `@vocab` |
| 86 | accepted although both refuse them; those of earlier runs that were looked at mostly had an error in a scoped context that is never used |
| 14,205 | refused, and read by one or both |
| 28,735 | refused, and no quad from either |

It also read 48,482 expanded documents as both do, and 9,270 damaged ones leniently without losing or making up a quad. Those were fresh seeds. Earlier runs found three
disagreements, which are now refused: an empty `@type` beside a top `@graph`, a term that its own context reverses, and a relative `@base` on top of another. One difference is kept on purpose and is not
generated: a double keeps all its digits, where both round it to 16. CI runs 5,000 documents.

Tests: `a_type_with_a_context_of_its_own_is_refused`, `all_else_that_is_outside_the_subset_is_refused_by_name` and `documents_in_published_styles_mean_what_their_trig_does` in `syntaxes`. They replace
`what_the_library_would_read_wrongly_is_refused`, some of whose documents are now read rightly. In `bounds`, the document with a type's context gave way to one with a property's.

The reproduction script exits with 1 on 3cbfda1, and now with 0.

**Attempts to break it.** Ten ordinary documents went through `hexad load` and `/store`: in the styles of schema.org, with a remote context of 3,000 terms, Bioschemas,
RO-Crate, FHIR and OBO, and expanded. Nine loaded, with the same number of triples both ways. The tenth adds aliases in an inner context, and was refused as documented.

**Independent check of the changed tests.** json_ld.rs had dropped documents that used to be refused or checked and are now read: relative and dotted bases, numbers of 20
and 21 digits, an `@index` beside a top `@graph`, and a key that is mapped in a part only. They are back, with the triples that they must give. The document that changed
in bounds.rs nests a property's context as deeply as it did a type's.

**Further attempts to break it.** 993 documents of the W3C's JSON-LD test suite (`toRdf`, `expand`, `compact` and `flatten`) went through `hexad load`. Each of the 183 of `toRdf` that was accepted gave the expected quads, if the suite has any, and none that must fail was accepted.
Of the others, 244 were accepted in both the given and the expected form, and gave the same quads in both. The rest were refused in one form or both, and those with remote contexts could not be fetched.

One other way lost triples without a word. JSON that comes as `application/json` may have its context in a `Link` header, which `LOAD` and `/store` ignored. They now refuse it
(`json_whose_context_is_in_a_link_header_is_not_read_without_it` in `published_data`, which fails without that).

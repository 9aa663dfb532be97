# Known rows about updates and remote sources

These rows of the list of known faults of 14e1b461 were read again, with the code and their earlier entries. None was changed. The arguments are from reading, and no new run was made for them.

## No fix is possible

hexad gets the same bytes in the accident as in a request that it must carry out.

| row | the two cases |
| --- | --- |
| KN27: a proxy repeats a write that has no key | Two equal requests from a client look the same, and each must apply. A proxy's own 503 never reaches hexad. |

## They break no promise

| row | why |
| --- | --- |
| KN28: our `true` or `7.25e0` does not join with Virtuoso's `"1"^^xsd:boolean` or `"7.25"^^xsd:double` | The standard joins the terms of the endpoint's answer, and the manual promises just that. The random test has such terms, and the join equals that with the whole answer. See below for the fixes that were weighed. |
| KN29: `http.service_tags` misses tags in another case | Only if the operator's declaration is false, which is what the promise says. Without it no tag is missed. To send every spelling takes 16 for `en-GB` and 256 for `zh-Hant-TW`. |
| KN19, KN34: a tag from `LANG` is in lower case | RDF allows that, and the promise on terms states it. `LCASE(LANG(?l)) != "en-GB"` is true of every label in any store. [Five other designs](x2-language-tags.md) each move the miss to somebody else. |
| KN43: a client takes the start of a failed stream for the whole | The promise is an invalid line and a broken connection, and both are sent. HTTP has no way to take a status back, and without `stream=true` none is sent early. |
| KN58: whoever may query can read an endpoint that has credentials | The secret goes only to its endpoint, and the setting's entry says whom that lets in. A token's limits are about this cluster's graphs. |
| KN158: `allow-loss=true` turns off both rules | It promises the standard's result, which either rule would withhold. The manual no longer suggests putting it into an endpoint's URL, and says why not. |
| KN60: a token is sent to `http://` if anything answers | That was no longer so in 14e1b461: only a success or a 401 counts, as `a_token_is_not_sent_to_a_port_that_refuses_plain_http` shows. The keys of S3 cross a network in clear only in a cluster with `insecure = true`. |

**For KN28,** respelling `"1"` as `true` would make a mirror lose data: it has stored `"1"` from earlier copies, and its next prune would delete every boolean. A double has no one spelling, and Virtuoso gives only six digits.
Joining by value in the call would hold only for variables that are sent, so the answer would depend on the order of the patterns.

## Still open

| row | what is left |
| --- | --- |
| KN10: a `LOAD` of a document that its source has cut and ended properly | The cut [cannot be seen](J31-source-that-cuts-its-answer.md). But a tester pointed out that the check of `--replace` against shrinking would stop most losses. That was not tried. |
| KN11: `hexad update "$(producer)"`, cut between two operations | It has the arguments of a typed `DROP`. Demanding a flag for both [was tried before](J13-cut-pipe-commits-its-drop.md), and not adopted. |
| KN30: a `SERVICE` that cuts by time or bytes without a sign | We held it to be beyond a fix. A tester refuted that: a `COUNT` of every answer would show it, at the cost of a second evaluation and of needless refusals. That was not tried. |
| KN56: `peers.key` reaches a stranger who has taken over a member during the upgrade from format 15 | A tester refuted our argument here too: the upgrade could demand that the key is installed by hand. That was not tried. |
| KN30, for a cap of one solution | It could be probed like any other cap, at a second request for every look-up. That was not tried. |
| KN35: a computed name of another store's special graph | A query gets the standard's answer, and not the promised 400. An update that removes triples is now refused, since [that graph is a missing source](CL1-sources-of-a-graph-variable.md). |
| KN47, KN48, KN52 | No new fix was begun. They lie in the log's checks of conflicts and turns. |

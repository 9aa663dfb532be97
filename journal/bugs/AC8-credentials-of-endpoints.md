# AC8, AC9, OS10: the credentials for a `SERVICE`

**Found by** the independent tests of access and of the outside world. The tests are in `federation::credentials`, and each fails with 14e1b461.

| how it showed | cause | fix |
| --- | --- | --- |
| AC8: `URL?default-graph-uri=…` was sent the token of `URL`. | The first entry that admitted the URL won. | The entry with the most parameters wins, also for `service_tags`. Two spellings of one endpoint, as with and without a last `/`, are refused. |
| AC9: a syntax error printed the line with the password, and a malformed `--set` its value. | The libraries' errors quote their input. | The file's errors give a line and a column. The setting's own error says only how to write it. |
| An error repeated credentials that the endpoint had echoed, in its body, a `Location`, a content coding or an invalid answer. | Each was quoted. | Nothing is quoted of an endpoint that has credentials. |
| OS10: the right password got a 401 at Virtuoso. | Only Basic was sent. | A challenge for Digest is answered, with the crate `http-auth`. |

**Not chosen.** Taking the secret out of the quoted text. It misses a secret that is cut or encoded. And since endpoints quote the query, a reader could see which of its guesses are taken out.

**What failed.** The first answer to Digest passed a mock and failed at Virtuoso, which gives no challenge to a request that has tried Basic. It is now asked once more without credentials.

**Cost.** For an endpoint with credentials, an error has only the status. At Virtuoso, a call that signs in takes three requests.

# J15: keys of JSON-LD vanished over HTTP without a word

- **Found by** reading the journal, and reproduced by the test of known faults.
- **Showed** as a 2xx for a `PUT`, `POST` or `LOAD` whose `"consent": "withdrawn"` no context mapped.
- **Cause.** The specification drops such a key, and only `hexad load` listened when the reader told of one.
- **Fix.** The answer names them in `Hexad-Unmapped-Keys`, and `hexad update` prints that. A refusal would turn valid documents away.
- **Test.** `the_sender_of_json_ld_learns_which_keys_were_dropped`.
- **Cost.** None. The answer to a repeated `Idempotency-Key` lacks the header, and the workbench does not show it.

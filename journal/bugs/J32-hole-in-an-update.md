# J32: an update with a hole of zero bytes committed its `DROP`

- **Found by** the independent test of [the fix for holes in documents](J32-bad-input-is-stored.md).
- **Showed** as an empty graph, with exit 0. The hole began in a comment after the `DROP`, and stood in place of the `INSERT`s.
- **Cause.** Only RDF documents were searched for holes.
- **Fix.** The node searches the text of each update too.
- **Test.** `an_update_with_a_hole_of_zero_bytes_changes_nothing`.
- **Cost.** One more pass over the text. 512 zero bytes in a row must be written as `\u0000`.

# R7: a number that has been a hub stays in the layout after a purge

Status: fixed from format 16 on, at the second attempt.

**Found by** a tester of history, in `log/layout` and `log/voter/base`.

**Cause.** A hub stays one for ever, and the id of a number is its value. The prefix of a band stays too.

**Failed attempt** (ac4fb69f). Inline hubs joined the purge's first batch, and passed the same scan and fences as a term. The erasure listed the hubs that stay, and the log was trimmed past it. A tester of that change found two faults:

- By reading: `feed/narrow.rs` cuts an old slice for the half of a split by the hubs of a *later* layout. Without the hub, it sends an entry to the object's half, although it is with the subject. An erasure does not wait for a paused zone, so a half there could wake, miss a delete and show the triple again. This was not reproduced, but nothing rules it out.
- On six nodes: a zone that woke after the purge counted its unswept stores, and made the numbers hubs again.

**Fix for hubs.** They are erased as in that attempt, with three more rules:

- They come last, and only once *every* member has answered, has swept, and has a base at the erasure's horizon. So no zone that is behind needs the hub to split or to be recovered.
- For old disks, the hubs say from which commit they are complete (`Hubs::known_from`). An earlier slice is not cut, as a load's is not, and the half is copied. Nor is an earlier store split.
- A store that has not been swept for the latest purge makes no number a hub.

A hash of the id would have changed no routing. But a date or a donor's number is found from its hash by trying them all.

**Fix for bands.** A purge replaces every prefix by its length, last byte and hash, which give each term the same bucket. To drop an unused band would move later terms, and the nodes of one query would disagree on their buckets.

**What is left.** The hash can confirm a guessed namespace. The fix also caused [a wrong answer after a recovery](old-disk-recovered-without-its-hub.md), which is fixed.

**Cost.** If such a hub must go while a member is away, the others trim their logs only after it is back. With hashed bands, finding a term's band is a pass over the list and not a binary search; this was not measured. Backups with hashed bands need format 16.

**Tests.** history: `a_number_that_was_a_hub_is_in_no_file_afterwards_even_of_a_zone_that_slept` and `the_prefix_of_a_band_is_in_no_file_afterwards_and_terms_are_still_found`, which decode dictionaries and orderings. Units: `hashing_moves_no_term` and `a_slice_from_before_a_hub_was_erased_is_not_cut`.

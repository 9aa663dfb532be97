# J58: orders waited in silence

**Found by** the developers: `hexad cluster copies 2` said nothing if no node had room.

**Cause.** The command prints the body of a 202, and only a retirement's had one.

**Fix.** Those for copies and splits have one too.

**Test.** `orders_for_copies_and_splits_say_what_they_wait_for`.

**Cost.** None.

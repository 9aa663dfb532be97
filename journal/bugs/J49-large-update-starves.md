# J49: a large update starved beside a writer

**Found by** the check of format 15: a `COPY` committed only once the writers had stopped. So did a revert.

**Cause.** Conflicts are found at the commit, and every attempt took long enough to meet one.

**Fix.** After a conflict the leader has small writes that match its reads wait. That ends with its commit, when no new load shows that it tries again, or after four times its attempt and at most 30 s, so that no writer with the default timeout is refused. A longer update therefore still starves, and loads and other large updates are not held back.

**Test.** `a_large_update_and_a_large_revert_get_their_turn_beside_a_writer_that_is_never_refused`.

**Cost.** Those writers wait, and get a 429 if their timeout is shorter. An update with a prefix token that reads `GRAPH ?g` makes the writers of hidden graphs wait too.

**Two faults of that fix,** found by its independent test.

- A small writer with the same reads was taken for the turn's owner, and ended the turn. Only a large write can end it now. An update that has shrunk to a small one, and writes what it reads, waits up to 5 s for its own turn to lapse. Test: `fixed/J49-worker-with-the-same-pattern.py`.
- Those that waited filled the node's memory for requests, so that writes to other graphs got 429s. They now have a quarter of that pool, and those beyond it get the 429. A first attempt changed nothing, since an update tries again after any overload and so went on waiting. Test: `fixed/J49-held-writers-leave-room.py`.

**A further remainder,** found when the controls of the tests below failed too. The leader measures an attempt from the opening of its load, and waits at most 5 s for the next. But a load opens only once the changes outgrow a record.
An aggregate or a `SERVICE` does its work before that. With default settings, an `INSERT` from a `GROUP BY` that takes 13 s got a 409 after 48 s, beside ten small writes a second. The write would have to tell the leader how long it ran. A patch had the leader tell that from the age of the write's snapshot instead. It was never run, and the second fix has replaced it.

## The second fix: the sender says that it is still trying

Every remainder came from the leader guessing how long the next attempt would take, and which write was the owner's. From format 17 on it guesses neither.
After its first conflict, the node reminds the leader twice a second, and marks each further attempt as being in that turn. The turn ends with such a commit, after 3 s without a reminder, or after 50 s.
Since the owner is known, loads and other large updates can wait too, and an update that has shrunk does not wait for itself.

A node runs one large write at a time. A rival that took that place between two attempts would wait for the turn, and the turn's owner for the place. So the owner keeps it.

**What is left.** An attempt of over 50 s gets no turn. Either it starves or the writers of what it reads pass their default timeout of 60 s, and they were there first.

**Cost.** Writers can wait for 50 s, where it was 30. Loads and large updates wait if they write any graph that is read, whatever the predicate.

**Tests.** `tests/known_bugs/fixed/J49-*`. Two of them were expected to fail, and those beside loads and of over 30 s are new. `J49-long-update-gets-no-turn.py` is still expected to fail. Its attempt lasted just over 50 s with the wait for its rival, and now lasts 54, so that no race decides.

## Two faults of the second fix

**A limited token held up everybody.** A reader who had not written the fix sent a large update that reads `GRAPH ?g` with a token for one prefix, and stretched its second attempt with a `SERVICE`. A write and a load to hidden graphs waited 15 and 16 s, and could have waited 50 s, again and again.
Merely to send no reminders would have left loads waiting for 3 s, and the update itself with less of a turn than in format 16. To judge by its patterns would have left it the node's only place for a large write, and a later attempt may read more.
So a large write now says whether it will keep its turn, by naming its own load, and one whose client is limited to graphs never does. It gets the guessed turn of the first fix, with that one's limit of 30 s and all its remainders. Test: `fixed/J49-limited-token-holds-up-others.py`.

**A purge or a split closed a circle.** The owner waited for it to open its load, it waited for a rival's open load, and the rival waited for the turn. The owner now sends no reminder while it opens a load, so its turn lapses after 3 s.
Test: `an_update_that_waits_for_a_purge_or_a_split_gives_up_its_turn`. Without the change, the owner waits 33 s beside the purge. Beside the split it waits under 15 s, and the rival waits for it.

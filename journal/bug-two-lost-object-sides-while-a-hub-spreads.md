# Two lost object sides are not built again while a hub spreads

Status: tried

**How it shows.** A hub has been spreading for longer than the stores and the log reach back, and a zone's replicas of two shards each lose all three orderings of the object side. `hexad recover` uses neither, although the subject sides hold every quad.
It changes nothing. This has been seen only in a test that was made for it.

**Cause.** Each of the hub's entries is with its object or with its subject, and [only a sound object side says which](bug-lost-side-while-a-hub-spreads.md).

**What was tried.** A repair was made to put every such entry with its subject, and then with its object. Beside a sound replica of the other shard, either choice gave an object side that differed from the subject side.
A machine's repair cannot know that the plan will keep no such replica from another machine, so that would trade a refusal for wrong answers.

**What is left to try.** A report could name the shards about which a repair would choose, and the plan could keep such a store only if each of those shards is kept with the same choice. That changes the reports and the choice of replicas, and has not been written.

**Tests.** replicas: `two_lost_object_sides_are_built_again_although_a_hub_spreads` is expected to fail. `lost_object_sides_are_not_guessed_while_a_hub_spreads` holds the refusal in place until then.

# A member that stays away at a cold start (M9)

**The problem.** After a power cut, 29 of 30 nodes were back, with every voter, and the cluster stayed down. A survey waits for every member, since any may be the only one to know that the voters' disks are
[old copies](bugs/b3-old-disks-of-former-voters.md). `cluster retire` needs the log, so the ways on were to find a machine with the dead one's address, or to recover. Among 400 machines, some die at every power cut.

**The choice.** `hexad cluster retire --lost` is the operator's word that those disks are gone (`voter/lost_members.rs`).

1. The node that takes the command asks every member, for 2 s. It refuses the whole list if one is a voter or answers, or if no more than half of its zone answers from its own folders.
2. It tells the voters. Each keeps that in memory until its next start, and passes over those members in the roll call (`voter/roll_call.rs`), but only if its own answers meet the condition on the zone too.
   Every other check of the survey is unchanged, among them the wait for a node that was being given a vote. If a declared member answers after all, what it has seen counts.
3. Once the log runs, the same request commits the retirement. A retiring member is not waited for, so the next power cut needs no command.

The 503 is written by the same code that judges the command, and so offers it for exactly the members for which it would be taken.

**Can it lose a write?** Only where an empty node in that member's place could: the voters learn the same from both, namely nothing. So every voter that had the write must be an old copy, and so must every running member that was not declared lost,
which is more than half of each zone. The only disks that knew of the write are then those that the operator has declared gone, and they never held a log to go on from. [The same remainder](bugs/unmounted-members-beside-old-voters.md) is left by unmounted disks.

| option | why not |
| --- | --- |
| Go on without a silent member after some time, or once most have answered. | Two zones from snapshots would go on without a third that is slow to start. |
| Save the word on the voters' disks. | It would come back with a copy of them. |
| Judge only at the node that takes the command. | It may reach members that a voter does not. |
| Refuse a list that leaves other members silent. | Some may be slow, or be in a zone that needs empty nodes. The word is taken, and the command fails with what the log still waits for. |
| The command calls each voter over HTTP. | It would need no new message, and so work before `cluster upgrade`, but the operator may reach only one node. In format 13 the 503 does not offer it. |
| Take any administrator's token. | Those are confirmed by the log, and an old disk has ones that were revoked. Only the first token works while the log is down, as for `/metrics`. |

**A short `timeout`.** A round gives up, and names the machines, after 4 s. A request with less time got a 504 that named nobody. A round that has lasted 0.4 s now keeps a note of whom it waits for, and a request that
meets its deadline having changed nothing gives that as a 503. If pings are late everywhere it stays a 504, with the same text, since there is no time left to [tell overload from an outage](bugs/i4-overload-as-outage.md).

**Tests.** The simulation's `a_cold_start_goes_on_without_lost_members_but_not_from_old_copies` first restores all voters and two zones under load, and declares some or all of the members that know better, one by one and at once. Then it loses members for real.
In 24 seeds, 45 wrong declarations were refused, 23 were taken and the log waited all the same, and all 24 right ones brought it back within 10 s, with every write. `plant-bugs.sh` has `lose_most_of_a_zone`.
There are also replicas: `lost_members.rs`; access: `the_command_in_the_503_…`; and the checker's `lose-member`.

# B1: a copy of a cluster took over the original's nodes, and wrote into its data

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** A stopped cluster was copied, with every address in the copy's file changed. The copy's node 1 found the original's nodes 2 and 3 and stopped the original's node 1. A `DELETE WHERE` that was sent to the copy
then emptied the original.

**Cause.** When the file's address of a peer was refused, a node dialled those of its saved layout and of the founding. The copy has the original's name, id and epoch, so the handshake let it in. `hexad load`, `dump` and `backup`
had the same fault: they call members at the layout's URLs, and a member that has not started in the copy keeps the original's.

**Fix.** An address that the dialler's own file does not have for the peer is *hearsay*, and the greeting says so. The peer then lets the caller in only if it knows the caller's own address, from its file, its layout or an earlier
connection. The rule needs no state, so it holds after the copy's nodes have registered, for emptied nodes, for nodes that join the copy, and whether or not the original's twin runs. Of two machines that were moved
as the manual says, the later one has a file that is right about the other, so they always connect. A node whose file is right about only one member asks that one to register it (`Introduce`).
A loader names the node that it began at, by its peer address, in every call (`hexad-introducer`), and a node that does not know that address answers 503. The search for a twin now asks a running peer to reach the twin too, so that
a copy is not told to stop the original's node.

**Cost.** One more field in the greeting, and one more call at the start of a load. A moved or new machine with a stale file waits about a second for its introduction, and if the log is down, needs a file that is right about the voters.
A file that keeps one of the original's addresses cannot be told from a move.

**Tests.** membership: `a_copy_whose_nodes_start_one_by_one_serves_its_own_data_and_leaves_the_original_alone`, `a_member_that_never_starts_in_the_copy_is_not_taken_from_the_original` (both fail on 3cbfda1);
replicas: `a_machine_that_moves_or_joins_needs_a_file_that_is_right_about_only_one_member`. The reproduction script showed the bug before, and holds now.

**Attempts to break it.** A copy with new addresses was recovered from one zone and grown back beside the running original. In another, one node was killed, and then came a load, a retirement, a split and a backup.
The original noticed neither. One fault was found: in a stopped copy whose file still had the original's addresses, `hexad cluster retire` retired the original's node. It now passes over a node that answers while its folder
here is in no process's use (membership: `retiring_a_node_of_a_copy_that_has_the_same_addresses_leaves_the_original_alone`). Nodes on other machines are still taken to be those that the file names.

Later, six running nodes that had grown from three were imaged, and the copy's nodes started one by one, each getting a `DELETE WHERE` and a load at once. In one run a founder of the copy was empty, in one the twin of a later member was down,
and in one the copy was recovered from a zone. The original kept its processes and its data.
The fix itself made a load [fail if its first node moved](load-and-a-moved-endpoint.md), so the header now names several nodes.

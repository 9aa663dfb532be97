# What a dump may replace

## The problem

A cluster is lost and founded anew. The nightly `hexad dump all.nq` runs before anybody has loaded that file, exits with 0, and replaces the only copy of the data (I22). The command kept the old file only if it was no dump at all.

## Options

They were compared by reasoning. Only the last was built.

| option | why not |
| --- | --- |
| Keep the old file if the new one is far smaller. | Any threshold is a guess. A larger stranger passes it, and a rightful clean-up does not. |
| Always keep it. | A nightly dump fills the disk. |
| Compare the clusters' ids. | An old disk, a rolled-back recovery and a restore all keep the id, and lack writes. |
| Refuse, in place of keeping. | After every restore the nightly job fails until somebody notices, and the new data has no dump meanwhile. |
| Lock the folder while comparing and renaming. | `flock FOLDER hexad dump …` would wait for itself. |
| **Name the commit in the dump. Replace it only if that commit is in the new dump's history.** | Chosen. No two histories share [a commit's number](commit-numbers.md), so one test covers strangers, copies, recoveries, restores and a slow dump that ends after a later one. |

An empty dump stands in for no dump with data, even of its own cluster, and anything stands in for an empty one. Neither needs a threshold.

**A wrong guess:** that a file's first lines say what it holds. Dumps may be joined or added to, and the next dump deleted another cluster's that had been appended with `>>`. So the old file's last line must now count all its lines, which takes one more pass over that file.

## Costs

- One more comment in a file, and one call. Standard output has no such line, since the shell has emptied that file before hexad runs.
- One file is kept at the first dump by this version, and after each restore or recovery that drops the old dump's commit. Two clusters that take turns at one name keep a file each time, with a warning.
- A cluster that has deleted nearly everything still replaces its own dump. That is its present state.
- At first the old file was read just before the rename, and two clusters whose dumps ended between those calls could replace each other's. Now the two files swap names in one call, and the old one is judged afterwards, under a name that no other dump takes.
  A dump that is killed meanwhile leaves that file behind. A file system that cannot swap, such as NFS, leaves the name free for a moment.

## The other exports

A backup in N-Quads goes only to a place without a finished one. A backup by files replaces nothing but damaged chunks. A dump has no option for one graph or a past snapshot, and takes an administrator's token. Queries and `hexad generate` write to standard output. `hexad bench` replaces its own report.

The tests are in `tests/tests/backup/dumps.rs`.

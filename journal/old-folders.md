# Folders from old versions

## The problem

Up to bca937f, a new folder format meant a backup and a restore. From now on, what is stored must open in every later version.
Nothing tested that: every test wrote its files with the code that then read them, so a changed struct changed both sides at once.

## Options

| | for | against |
| --- | --- | --- |
| Build the old commit in CI, and let it write | No binary files in the repository | A second build, and it must still compile in ten years |
| Frozen encoders in the tests | Small and readable | They show what we believe the old version wrote |
| **Archives that the real binary wrote** | The real bytes, with the launcher's files | 1.7 MB that never changes; only the states that we thought of |

`tests/old_folders/make.py` makes them. It keeps a set of quads beside the requests that it sends, so the expected contents come from
neither binary. It keeps an archive only if the old binary then dumps exactly that set.

## Getting each kind of stored thing into a small folder

- **A Raft snapshot.** The log is trimmed by segments of 8 MiB, and no setting changes that. A hundred literals of 100,000 `x` fill one.
  The recovered cluster is 60 MB, and 200 KB under zstd.
- **Key files** hold 4,096 keys each. 8,400 writes give two, and make that archive the largest, at 578 KB.
- **An open load.** The script watches for the first staged run, and kills the loader and then the nodes. Each node has the load's terms and one run of twelve.
- **An open load in a snapshot** needs a `load_timeout` that outlasts the trimming. A dead loader also holds up a split, which gives a folder in the middle of one.
  Copies at 20 KB a second give one in the middle of a move. No archive has a hub that is still spreading, or TLS, whose certificates would expire.
- **A replayed key must show.** Each keyed write inserts a quad that is then deleted.

## What a folder remembers

- **Time.** We expected the idempotency keys to expire ten minutes after the archive was made, and the tests to need a false clock.
  They do not: the log's time counts its leader's ticks, and stands still in an archive. A version that expires keys by the wall clock will fail these tests.
- **Addresses.** A copy on another port is a cluster whose machines have all moved, and its first start commits a new placement. That is not
  the path of a real upgrade. So each archive has a port of its own, 11000 to 11009, and one test opens it there, holding a socket as a lock against other runs.
  All other tests move it to a free port. Network namespaces would avoid the fixed ports, but not every system gives them to users.
- **Paths.** None is stored.

## Do the tests notice?

We planted three changes that alter no stored type, one at a time, and opened `hubs_tokens_keys` with each.

| change | how the test failed |
| --- | --- |
| Another seed for a term's hash | The nodes did not become ready. |
| The date `2023-02-31` is no longer inline | The scan of all quads was still right. The lookup of that term found none of its three quads. |
| Another separator between a token and its idempotency key | The repeated write got a new commit. |

## A mistake in the test

Its first version damaged each run by overwriting a slice of its bytes, and panicked on an empty run that a killed node had just created. It now writes through the file.

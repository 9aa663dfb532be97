# Backups that are whole, or say that they are not

## The problem

Two backups to one folder at once both saw it empty, overwrote each other's parts, and both exited with 0. And a restore believed the
manifest: with one part taken off its list, it loaded 2,549,869 of 2,996,619 quads and exited with 0.

## Keeping a second backup out

| | |
| --- | --- |
| A file lock | Does not exist on S3. |
| A random id in each part's name | Nothing is mixed, but both succeed, and the last manifest silently replaces the first. |
| Each writes a marker of its own, and then lists | Works on any store, but both may give up. |
| **Create one marker only if it is absent** | Exactly one wins, on a folder and on S3. |

Some S3-compatible stores ignore the condition. So the marker holds a random id, which is read again before every write. That also
stops a backup whose folder somebody has emptied and given to another. On such a store a window of one request remains, and the parts' checksums
would show it at the restore.

Four backups at once to one prefix were tried against a small imitation of S3, with the condition honoured and with it ignored, and not against S3 itself.

A marker left by a killed backup does not expire. No clock can tell a dead backup from a slow one, and deleting the folder is easy.

## Believing the manifest

The manifest now has a checksum of its own. That alone would not protect the backups that were already made, so the restore also checks what
holds for them: parts are numbered from zero without gaps, the folder has no part that is not listed, and the parts hold as many quads as the
manifest says. A load parses all its input before it sends anything, so these checks need no second pass.

Reading the code also showed that zstd frames were written without a checksum. A backup's parts have one in the manifest, but a flipped bit
in a `.zst` dump could have loaded as other terms.

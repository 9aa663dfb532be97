# N11: a backup on S3 ended at one passing fault

## Cause

The library repeats a request only if it knows that to be harmless. A conditional PUT is not, and every part was one. It also takes
`RequestTimeout` (a 400) for final, and its ten retries of `SlowDown` are spent in about four seconds. The failed backup then left its claim,
which kept every later one out.

## Fix

Raising the library's limits would have mended only `SlowDown`. Its retries are now off, and one loop repeats every request, with its body's download,
for two minutes. A repeated create may find its own file, so the content decides whether it succeeded.

| taking a backup up again | |
| --- | --- |
| Keep the parts, and go on | The snapshot expires with its client, and parts hold pages in no order. Keeping it would hold up splits for as long as nobody comes back. |
| Let the claim expire | No clock tells a dead backup from a slow one. |
| **Take the claim over, and write new parts under new names** | The same command works again. A backup that was alive stops at its next write. |

Still only one backup finishes in a place. Where conditions are honoured, creating `manifest.json` decides. Elsewhere the winner is the one that
holds the claim after it has written its manifest, since any later claimant sees that manifest. Only the winner deletes the others' parts.

A restore onto a cluster with data used to suggest `DROP ALL`. That destroys the only other copy before the backup has been read, perhaps
on the wrong cluster. It now suggests a new cluster.

## Tests

`tests/tests/backup/s3_faults.rs` fails every request once, in each of seven ways.

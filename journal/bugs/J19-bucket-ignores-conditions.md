# J19: two backups could mix in a bucket that ignores conditional writes

**Found by** reading, before [K1's second fix](k1-late-upload.md). A developer who wrote neither has checked today's code, and found that they cannot.

Files mix only if two backups write different bytes under one name.

- **In N-Quads,** a backup tries to create its claim twice. Unless the store refuses that, every part and the manifest have the claim's 128 random bits in their names. A manifest lists only its own parts, with their checksums.
- **By files,** a chunk is named by its SHA-256, and a manifest has a random id. Neither asks for a condition, and no chunk is deleted.

That leaves the winner's deleting of other parts. A backup gets there only if it reads its own claim after it has written its manifest. A later claimant writes the claim and then lists the place.
If that write came before the read, the first backup fails. If it came after, the listing has the manifest, and the second withdraws before it writes a part. So at most one deletes, or exits with 0.

This needs a store whose reads and listings show finished writes, as S3's do. In one that lags, two backups can finish and delete each other's parts. A restore then refuses, and still mixes nothing.

**Test.** backup: `late_uploads_to_an_emptied_prefix_spoil_no_backup_although_the_store_ignores_conditions`, against an imitation of S3.

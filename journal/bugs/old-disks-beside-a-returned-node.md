# Old disks answered without a write, beside a running node that had been retired and had joined again

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** Node 3 was retired, the other two were imaged, and node 3 joined again with an empty folder. After a write and a power cut, the images started while node 3 ran and was listed in their file.
If it answered a little later than they did, they served without the write, or began a history of their own.

**Cause.** A start [does not wait](b3-old-disks-of-former-voters.md) for a retired node, and it did not ask it either, except in a sample that ends as soon as a majority has answered.
The nodes that a recovery gave up were asked, but only for their epoch.

**Fix.** A node that starts asks both kinds once, and takes the commits and layouts of those that answer (`membership/witnesses.rs`).

**Cost.** A start takes up to 3 s longer while the file lists a retired machine that neither answers nor refuses the connection. Listing it as `retired` ends that.

**Test.** replicas: `old_disks_ask_the_listed_machines_that_they_do_not_wait_for`. Without the fix it gets the old answer.

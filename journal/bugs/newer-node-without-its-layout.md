# Old disks went on beside newer nodes that had lost their layouts

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** As [B3](b3-old-disks-of-former-voters.md): three founders started on images from before the cluster grew. The machines that had joined since were started too, but `log/layout` was damaged on each.
With one new machine, that is one file. The founders answered without a write that was intact on those machines.

**Cause.** A machine that the founders waited for told them only the version of its layout. Without that file it goes by the founding's. The founders' layout does not list it, so their surveys did not ask it either.

**Fix.** Its answer also has the last commit that its log or any of its replicas shows (`membership/witnesses.rs`), and the log does not go on from less.

**Cost.** One more field in that answer. The cluster then waits for the newer disks, or for `hexad recover`.

**Test.** replicas: `old_disks_of_the_founders_wait_although_those_that_joined_since_have_lost_their_layouts`. Without the fix the old folders answer.

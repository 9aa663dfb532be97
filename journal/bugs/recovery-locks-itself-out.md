# A recovery called empty folders "in use by another process"

Status: fixed

Found by: a tester of the core.

**How it showed.** The lost zones had new, empty disks. `hexad recover --give-up-absent` said that their folders were in use and might hold later writes, and asked for `--roll-back`.

**Cause.** The other process was itself. Its handles for mending kept every folder locked, and it then locked those without a report again.

**Fix.** Those handles hold no lock. Each survivor keeps its own.

**Test.** recover: `the_empty_folders_of_lost_zones_need_no_roll_back`.

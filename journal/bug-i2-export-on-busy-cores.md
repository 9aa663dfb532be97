# I2: an export on busy cores can run out of time

Status: not reached

**How it shows.** In seed 5005 of crates/checker/old-seeds.sh on 3cbfda1, exports took 403 to 539 s of the 600 that are allowed, and an earlier one broke off.

**Cause.** The calls that fetch an export's terms inherit its being long, so each waits behind all other background work on another node.

**What is left.** No fix has been tried. The plan is to rank such a call by its own size, together with I1.

**Test.** tests/known_bugs/I2-an-export-on-busy-cores.py, a short case that depends on the machine's speed and does not always show it.

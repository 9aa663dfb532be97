# J14: the demo deleted an early write

- **Found by** reading the journal, and reproduced by the test of known faults.
- **Showed** as an acknowledged write that went with the demo's folder at Ctrl-C.
- **Cause.** The demo looked only for writes after its own load, and for none if it was stopped before that had ended.
- **Fix.** Every write keeps the folder, unless the list of commits has shown it to be the only one, and so the load.
- **Test.** `the_demo_keeps_a_write_from_before_its_own_load`.
- **Cost.** A demo that is stopped just as its load commits leaves its folder behind.

# S16: a provider's short key made a request panic

**Found by** the tester of access. A JWT that named an Ed25519 key of 31 bytes got a 500.

**Cause.** The library slices 32 bytes off the key without a check. Its other verifiers have no such slice.

**Fix.** A key of another length is left out of the list, so its JWTs are refused.

**Test.** access: `a_short_key_of_the_provider_is_left_out`.

**Cost.** None.

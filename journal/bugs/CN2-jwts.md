# Three faults in how JWTs are judged (CN2, CN4)

**Found by** the independent test of the clients.

| how it showed | cause | fix |
| --- | --- | --- |
| The repeat of an applied keyed write got a 403, which is final, because its renewed JWT had lost the write role. | The role was checked before the key. | A JWT that lacks the role gets a 401 if its request has a key. That says nothing of other sendings. |
| A JWT without `kid` was refused if it was of the provider's second key. | Only the first key of its kind was tried. | Each is tried. |
| A JWT whose `iss` was a list was accepted. | The library takes any entry. | It must be one string. |

**Tests.** access: `a_jwt_gives_exactly_the_rights_of_its_claims` and `a_jwt_that_names_no_key_may_be_of_any`.

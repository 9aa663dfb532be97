# An answer went on after its token was revoked

- **Found by** the independent test of access, without a script.
- **Showed** as a stream that sent 135 MB after the revocation, and was marked as incomplete only at its end. A spooled answer was sent whole.
- **Cause.** A query's rights were checked when it began and when it ended.
- **Fix.** They are checked for each chunk of a stream, which then ends with its invalid line, and of any other body of 64 KiB or more, which then falls short of its length. What the sockets' buffers hold still arrives.
- **Not changed.** A token that expires during an answer does not end it. It was good when the snapshot was taken, and a JWT of five minutes must be able to fetch a long export.
- **Test.** `a_long_answer_breaks_off_once_its_token_is_revoked`, which fails on 14e1b461.

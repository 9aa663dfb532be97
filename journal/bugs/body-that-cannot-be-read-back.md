# A spooled body that could not be read back gave a 503

Status: fixed

Found by: a developer, by reading

**How it showed.** A node keeps a large body of a request in a file. If its disk then failed to read that file, the request got a 503, although every shard was in reach. Nothing changed.

**Cause.** [A disk that fails to write a spool](a-bad-disk-blames-the-query.md) already gave a 429, but the errors of reads were passed on as they were.

**Fix.** A read that fails, hangs or finds the file too short now gives the same 429, which tells the client to try another node.

**Cost.** None. An answer whose status has been sent still ends with a broken connection.

**Test.** server: `a_body_that_cannot_be_read_back_is_no_outage`, which fails without the fix.

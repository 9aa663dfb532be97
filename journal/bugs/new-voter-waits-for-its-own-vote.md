# A node that gets its vote back waits for a quorum that needs it

Status: fixed

Found by: the seeded simulation.

On some seeds, replicas: `after_a_recovery_writes_wait_until_a_second_zone_has_copied_every_shard` found two voters where it expects three.

A node without a vote asks a quorum whether it may discard its old log, and started its voter only once that question had ended. When a lone voter gave it the second vote, no quorum could
answer without it. The log stood still until the question failed, and so did the requests that waited for the log. No data was at risk.

The question and the pause after it now end as soon as the node has a vote. It costs nothing. The lone voter may still need one election when it gains the second.

The test is unchanged. It failed with `HEXAD_SEEDS` of 3, 23 and 44 before, and passed on 0 to 199 after. Its default seeds did not show the fault.

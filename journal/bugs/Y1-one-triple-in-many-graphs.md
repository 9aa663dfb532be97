# Y1: one triple in very many graphs takes a node to twice its budget

Status: fixed

Found by: the tester of stress and limits.

**How it showed.** Two million graphs shared a triple. Counting by graph took a node of 128 MiB past 256 MiB.

**Cause.** A count's step ended only between triples, and memory is reserved between steps.

**Fix.** A tally keeps its open scans, and a step ends after a number of rows. That holds for the look-ups that correct a kept count too.

**Cost.** None known.

**Test.** store: `a_step_of_a_count_ends_within_a_triple_that_many_graphs_share`.

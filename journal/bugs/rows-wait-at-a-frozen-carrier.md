# Rows waited at a frozen carrier, and healthy nodes were blamed

- **Found by** the second reader of [narrow stages](../waves.md#narrow-stages), in the simulation.
- **How it showed.** On 54 nodes with a band, one frozen node made a chain of 40 ms take 4.4 s at the median, with up to nine lost attempts, and healthy nodes were taken for down. With heads it took 96 ms. The answers were right.
- **Cause.** A batch that went one way through a carrier was watched by nobody. Its receiver blamed the sender, and no sender learnt that the carrier was frozen, so later attempts took it again. Heads sent few such batches, and narrow stages send many.
- **Fix.** The sender watches the carrier until that has acknowledged the batch, which it always did. If it fails or falls silent, the batch takes the other carrier or a connection of its own. An inbox keeps a batch once, however often it comes.
  The first 18 freezes of the same case now take 173 ms at the median and 441 at worst, with at most one lost attempt. It costs no message while carriers are well, and changes no format. The sender keeps the encoded batch until the acknowledgement, as it did.
- **Test.** cells: `a_frozen_member_costs_a_narrow_chain_one_attempt_even_if_it_carries_the_rows_of_others`, which saw 4.5 s without the fix.

# Pages from old and new nodes lost rows

- **Found by** the independent test of J22's fix: in a rolling upgrade, 242 of 1,000 rows were on no page.
- **Cause.** New nodes ordered by the lead first, whatever the cluster's format.
- **Fix.** They do so from format 16 on. The planner decides, since lowered queries are cached.
- **Test.** old_folders: `pages_keep_their_order_until_the_upgrade`.
- **Cost, and what remains.** Until then no early page has a lead. The order changes once, at the upgrade. A limited token has its new order at once, since the old one tells of hidden graphs.

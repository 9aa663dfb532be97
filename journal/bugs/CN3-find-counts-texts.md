# The tool `find` gave one resource twenty times

**Found by** the independent test of clients (CN3).

**How it showed.** A gene had its name as a label in 22 languages. `find` gave that gene 20 times, and none of the other resources with the name. The tool `schema` gave no class and no error for a name that it did not list.

**Cause.** The search was limited to 21 texts, and not to 21 resources.

**Fix.** Each resource keeps its best text. While there are too few resources and more texts, the search is repeated for eight times as many, up to about 10,000, beyond which the answer says that it is cut. A search without a limit would sort all texts that have a common word. An unknown class is an error.

**Test.** `a_resource_with_many_labels_is_one_hit_and_an_unknown_class_is_an_error` in `tests/tests/discovery.rs`.

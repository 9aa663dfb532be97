# Five defaults of the commands lost data

Status: fixed, but for what each row leaves

Found by: [rereading every caveat of the documents](../defaults.md), and trying each on bca937f.

| how it showed | fix | what is left | test, which failed before |
| --- | --- | --- | --- |
| A producer wrote `DROP GRAPH <g> ;` to `hexad update` and died. It committed. | A stream, or an argument such as `"DROP GRAPH <g> ; $(cat missing.ru)"`, that ends in a `;` after a `DROP`, a `CLEAR` or a `DELETE … WHERE` without an `INSERT` is not sent. To find that `;` behind comments and prefixes, the command appends an operation and parses the whole. | A cut just before the `;`, or after another operation. Generators end every operation with one, so `INSERT DATA { … } ;` and `DELETE DATA { … } ;` must pass. | cut_short: `an_update_whose_producer_dies_after_the_removal_is_not_sent` |
| The demo has the default endpoint, acknowledged a user's loads, and deleted them at Ctrl-C. | It keeps its folder if a log has a write after the demo's own load, or cannot be read. Commit numbers would not do, since elections make commits too. | A write in the seconds before its own load has ended. | interface: `the_demo_keeps_its_folder_only_if_its_user_has_written` |
| `load --replace FOLDER` passed over `b.n3`, `b.json` and wget's `b.nt.1` with a warning. 4,700 of 5,000 triples are too many for the check of the size. | Such a file fails the load, unless its name is that of a note, a checksum or a signature. | Data in a file such as `genes.txt`. | published_data: `a_folder_replaces_nothing_if_a_file_that_may_be_data_would_be_passed_over` |
| `hexad dump genes.ttl`, a slip for `load`, replaced that file. | A file whose name gives another syntax than N-Quads is replaced only if it is empty or a dump. Any other that is no dump, such as `genes.nq`, is renamed. We first meant to refuse those too, but early dumps lack a dump's first line, and scripts rely on replacing them. | Nothing. | backup: `a_dump_replaces_an_earlier_dump_but_not_a_file_that_was_meant_to_be_loaded` |
| JSON-LD's `"consent": "withdrawn"` vanished without a word if no context mapped the key. | The specification demands that, so `hexad load` names up to twenty such keys. One that is mapped to null is dropped on purpose. | The Graph Store and `LOAD` have no place for a warning. | published_data: `keys_that_no_context_mentions_are_named_once` |

# US4 to US7, US12, OS4 to OS7, KN14, LM7: tables loaded with wrong cells

**Found by** the independent tests of a biobank's use, of the outside world and of limits.

| bug | how it showed, with exit status 0 | cause | fix |
| --- | --- | --- | --- |
| US4 | `FILTER(?consent != 0)` loaded the donor whose cell was `0`. `FILTER(?consent)` did too. | SPARQL calls values of different types unequal, and any text true. | A mapping's evaluator is strict: both are errors, with `=`, `IN` and `sameTerm`, for any two types that are never equal. |
| US5 | An `OPTIONAL` that took a column's name erased the cell where it did not match. | The name pointed at the new slot for good. | The slot falls back on the column, also if the mapping never read that before. |
| US6, OS4, OS5 | Durations, periods, `Int128`, `ENUM`, `UUID` and `TIMETZ` became other values. | Arrow's note was skipped, and whatever the library decoded was taken. | A closed list of Parquet's types and of Arrow's (`column_types.rs`). The note is read as a flatbuffer, since the library's reader fails on `Int128`. |
| KN14 | `INT96` lost its nanoseconds. | No type of Arrow's has both its range and its digits. | It is decoded twice. The nanoseconds wrap around, which leaves their last three digits right. |
| two lists | `[Na, K]` and `[140, 4]` gave four pairs. | A row is mapped for each combination. | Refused if a triple depends on both (`pairing.rs`). Lists that are used apart still load. Pairing by position would be a guess. |
| OS6 | A Delta table brought back deleted rows. | Every part in the folder was loaded. | Folders with a log or with unfinished parts are refused, and `_SUCCESS` is passed over. |
| US12 | `--lenient` took a table of which 60% was invalid. | A bad row counted as one statement, and a good one as twenty. | Rows are counted. |
| US7 | No mapping could read `Volume (µl)`. | Rust's letters are not SPARQL's. | A character must be both. |
| OS7 | pandas could not read a frame with `9999-12-31T23:59:59-05:00`. | The local year was tested. | The moment is tested in UTC. |
| LM7 | Lists of repeated strings took 450 MiB of 128. | Batches were sized by encoded bytes. | They are sized by the number of values too, and the footer and large batches are reserved. |

The independent test of these fixes found five gaps, which are closed:

| bug | what was left | fix |
| --- | --- | --- |
| LD2 | The first fix refused a sound file whose note of pandas' had a bare `NaN`. | That note is read only without Arrow's, and may have one. |
| LD3 | `BNODE()` or `UUID()` still paired two lists. | A value that is drawn depends on both. |
| LD4 | `OPTIONAL { BIND(?other AS ?name) }` erased the cell where `?other` was empty. | The cell stays if the value is missing for want of a cell. `COALESCE()` still unbinds it. |
| LD6 | A few long lists among empty ones took 1.4 GiB. | Lists, and texts that share their starts, are decoded 16 rows at a time. |
| LT3 | The fix of LD4 gave the cell back at once, so the `OPTIONAL`'s later steps made triples of it. A second test found that. | It is given back at the `OPTIONAL`'s end. |
| LA1 | After a split in the same `OPTIONAL`, the later pieces still saw that cell. A third test found that. | The slot is emptied again before the next piece. |
| LT4 | The fix of LD2 also changed a column's name that has `NaN`, so its note was not found. | Names are compared in the same form. |
| LD7 | One partition of a Delta table was loaded. | The folders above are looked at too. |

**Cost.** Mappings that compared across types, or used text as a test, now fail with advice. A UUID is text, where it was `xsd:hexBinary`.

**What is left.** `COALESCE(xsd:decimal(?v), 0)` gives 0 for `1,5`, which is what the mapping asks for. A batch is reserved only once it is decoded, so huge rows and very large pages can still pass `--memory` (KN161).

**Tests.** The last eleven of `crates/tables/tests/mapping.rs`, `a_column_stays_text_if_any_value_would_change`, and two on tables in `tests/tests/published_data.rs`.

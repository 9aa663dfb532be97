//! Worst-case optimal joins, for groups whose patterns form cycles.
//!
//! Joining one pattern at a time lists every open path before the last pattern closes a few of them. Both methods here
//! instead bind one variable at a time, from the shortest of the lists that constrain it.
//!
//! | module | joins | suits |
//! | --- | --- | --- |
//! | `multiway` | all the cycles at once, in the memory of some shards | dense patterns, if the edges fit on a node |
//! | `closing` | one variable, through the indexes of all shards | any graph, and it can spill |

mod closing;
mod multiway;

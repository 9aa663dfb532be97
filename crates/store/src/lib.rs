//! One replica of one shard on one disk: a dictionary, and quads in six orderings.
//!
//! ```text
//! commit ──apply──▶ memtables ──flush──▶ runs ◀──adopt── files of a bulk load
//!                   (memory)          (disk) ◀─▶ compaction
//!                       └──── snapshot ────┘
//!                       scan, estimate, tally, ids_of, terms_of
//! ```
//!
//! It is a log-structured merge tree without a log of its own. After a crash it reopens at
//! [`ShardStore::durable`], and the commit log replays the rest. Every entry carries the commit that made it,
//! so any commit that is [`Retained`] can be read as a [`Snapshot`].
//!
//! To read the code, start at `store`, then follow a query through `snapshot`, `scan`, `file` and `codec`,
//! and a write through `memtable`, `durability` and `compaction`. `run` shows how runs are made of files.
//!
//! Nothing here is asynchronous or starts a thread. The node decides when to flush, compact and scrub.

mod cache;
mod clears;
mod codec;
mod compaction;
mod copy;
mod derive;
mod derived;
mod dictionary;
mod diff;
mod durability;
mod entry;
mod estimate;
mod extract;
mod file;
mod filter;
mod folder;
mod gauge;
mod graph_subjects;
mod id_set;
mod manifest;
mod member_set;
mod memtable;
mod piece;
mod presence;
mod purge;
mod refilter;
mod repair;
mod retained;
mod run;
mod scan;
mod scrub;
mod search;
mod snapshot;
mod sort_changes;
mod store;
mod tally;
mod touched;
mod tournament;
mod unlisted;
mod written_graphs;

pub use cache::Cache;
pub use clears::CLEAR_BYTES_MAX;
pub use codec::exercise_decoders;
pub use compaction::{IsUpper, MergeChoice, Separation};
pub use copy::{Checkpoint, ListedIds, PartialCopy, graphs_in, highest_ids_in, take_over_copied_files};
pub use derive::Inherited;
pub use derived::{
    Class, Collation, Derived, IriRanks, MemberKey, Ordered, OrderedList, OrderedRange, SEEK_WORK,
    TAIL_WEIGHT, Unsettled,
};
pub use diff::{Change, DiffPage, Losses, diff};
pub use estimate::Estimate;
pub use extract::{Extracted, ExtractedFiles, ExtractedPart, Extraction};
pub use file::{DictionaryWriter, RunWriter, verify_file};
pub use id_set::{IdPage, IdSet};
pub use manifest::{Lineage, MANIFEST_FILE};
pub use member_set::{Domain, MemberSet, Probe};
pub use piece::{PIECE_BYTES_MAX, PIECE_BYTES_MIN, PIECES_SINCE};
pub use presence::Presence;
pub use refilter::Refilter;
pub use repair::{
    Damage, DamagedStore, LoggedTerms, OrderingCopy, TermVisitor, Unreadable, for_each_term_in,
    has_entry_with,
};
pub use retained::Retained;
pub use scan::{Matches, Scan};
pub use scrub::Scrub;
pub use search::{Candidates, Indexing, SearchEstimate, Sieve};
pub use snapshot::Snapshot;
pub use sort_changes::{ChangeCounts, ChangeSink, ChangeSort};
pub use store::{ShardStore, Stats};
pub use tally::{Groups, Question, TALLY_STEP_ENTRIES, Tally};
pub use tournament::Tournament;

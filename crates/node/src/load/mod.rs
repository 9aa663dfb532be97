//! A node's part in a bulk load, which is small on purpose.
//!
//! The client parses, sorts and writes finished store files on its own cores. A node passes the client's
//! records to the log, answers questions about terms, keeps the files that it is sent, and links them into a
//! shard when the log says so. None of that needs memory in proportion to the load, and the heavy parts run on
//! threads of low priority.
//!
//! ```text
//! calls      what a client may ask
//! staging    files on their way in, and their adoption
//! writing    files that a node makes itself
//! small      a load of a few quads, which is one ordinary write
//! turns      keeps many of those from being written at once
//! graph_size how many triples a load would replace
//! confined   a load by a client that is trusted with only one graph
//! quotas     how much memory the calls and uploads of one client, and of all, may hold
//! backlog    a commit waits for the merging of what earlier loads added
//! janitor    ends abandoned loads, and removes their files
//! kept       the files of ended loads that a peer may still have to fetch
//! ```

mod backlog;
mod bands;
mod calls;
pub mod confined;
mod decode;
mod formats;
mod graph_size;
mod janitor;
mod kept;
mod packed;
mod quotas;
mod small;
mod staging;
mod turns;
mod writing;

pub(crate) use self::staging::FOLDER as STAGING_FOLDER;
pub(crate) use backlog::{
    CommitTurn, admit as admit_commit, are_files_scarce, do_peers_keep_up, report_backlog,
};
pub use bands::SetBands;
pub use calls::{
    ADDRESSEE_HEADER, Audience, Call, CountQuads, GetAudience, GetDeadAfter, GetHistory, GetIntroducer,
    GetLayout, History, INTRODUCER_HEADER, IdsOf, ListStaged, QuadsAfter, ReadCommit, TermsOf, addressee,
    append_for_admin, first_terms, knows_introducer,
};
pub(crate) use confined::answer_peers;
pub use formats::{FORMATS_HEADER, check_formats, known_formats, wrong_version};
pub use graph_size::{CountTriples, KEPT_PERCENT_MIN};
pub(crate) use janitor::{expire_abandoned, expire_overlong, let_loads_overtake, remove_ended};
pub use packed::IdsOfPacked;
pub use quotas::Grant;
pub(crate) use quotas::Quotas;
pub use small::{SENT_AFTER_HEADER, WriteLoad, WriteQuads};
pub use staging::Upload;
pub(crate) use staging::{
    FOLDER, Partial, adopt, bytes_to_stage, check_room, intact_files, is_staged, list as list_staged,
    load_folder, open_staged, remove_all_but,
};
pub(crate) use turns::give_turns;
pub(crate) use writing::StagedFiles;

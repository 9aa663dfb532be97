//! The plain data that every other crate speaks: terms and their ids, quads and their six orderings,
//! commits, and where everything lives. Nothing here does I/O.

mod answer;
mod bands;
mod blank_labels;
mod change;
mod commit_number;
mod copies;
mod epoch;
mod error;
mod extras;
mod format;
#[cfg(test)]
mod golden;
mod groups;
mod history;
mod hubs;
mod id;
mod inline;
mod invalid_terms;
mod oidc;
mod placement;
mod prefixes;
mod purge;
mod quad;
mod raft_terms;
pub mod rdf_1_2;
mod resolution;
mod revoked;
mod rights;
mod term;
mod timeline;
mod token;
mod validity;

pub use answer::AnswerRows;
pub use bands::{Band, Bands};
pub use blank_labels::BlankLabels;
pub use change::{Commit, GraphTarget, ShardChanges};
pub use commit_number::CommitNumber;
pub use copies::{Copies, CopyCount, CopyNumber};
pub use epoch::{Epoch, RandomId};
pub use error::{Cause, Error, NEW_KEY_HEADER, RECOVERY_AGE_HEADER, REFUSED_HEADER, Result};
pub use extras::Extra;
pub use format::{Format, Formats};
pub use groups::Group;
pub use history::{Fork, History};
pub use hubs::{Hub, HubState, Hubs};
pub use id::{BUCKETS, Bucket, Id, TermKind};
pub use inline::Inline;
pub use invalid_terms::{remote_literal, unreadable_term};
pub use oidc::OidcProvider;
pub use placement::{Layout, MEMORY_BYTES_MIN, Member, NodeId, Placement, Replica, Shard, ShardId};
pub use prefixes::{PREFIX_BYTES_MAX, PREFIXES_BYTES_MAX, Prefixes};
pub use purge::{Erasure, Purge, Vintage};
pub use quad::{Order, Quad, Side};
pub use raft_terms::RaftTerms;
pub use resolution::{iri_of_url, resolve_iri};
pub use revoked::{Revoked, TokenId};
pub use rights::{AllowedGraphs, GraphRights, GraphRule, RULES_BYTES_MAX};
pub use term::{TERM_BYTES_MAX, Term, TermList, TermParts, TermRef};
pub use timeline::{FLOOR_STEPS, SnapshotName, TAGS_MAX, Timeline};
pub use token::{AccessPolicy, Role, TOKEN_RULES_BYTES_MAX, TOKENS_MAX, Token, Tokens};
pub use validity::{
    RDF_NAMESPACE, is_rdf_xml_syntax_name, is_xml_name, is_xml_name_part, is_xml_name_start,
    valid_blank_label,
};

//! What can be asked of the log, what it answers, and what it tells each shard.

use std::sync::Arc;

use hexad_model::{
    AccessPolicy, BUCKETS, Band, Bucket, Commit, Erasure, Format, GraphTarget, Id, NodeId, Placement, Quad,
    RaftTerms, Revoked, ShardChanges, TermKind, TermList, Token,
};
use hexad_stored::named;
use serde::{Deserialize, Serialize};

use crate::OrderedName;
use crate::Warrant;
use crate::loads::{LoadId, LoadOutcome, LoadRecord, LoadStep, Staged};
use crate::state::Key;

/// A request for one commit.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Record {
    Write(Write),
    /// Replaces the placement, unless the layout has changed since `layout_version`.
    ///
    /// A shard may give way to its two halves. That is refused while a hub is spreading or a load is open.
    /// One voter may be added, removed, or swapped for another; a swap shows
    /// in the layout as a removal and, a moment later, an addition.
    SetPlacement {
        layout_version: Commit,
        #[serde(with = "named")]
        placement: Arc<Placement>,
    },
    /// Plain objects start to spread. Refused while a load has pinned the hubs, or a shard is splitting.
    StartHubs {
        objects: Vec<Id>,
    },
    /// Moves entries of spreading hubs to their subjects. The quads were seen at `read_at`; if one of them
    /// may have been deleted or cleared since, the outcome is [`Outcome::Conflict`].
    MoveHubEntries {
        read_at: Commit,
        quads: Vec<Quad>,
    },
    /// Says that no entry of these spreading hubs is left to move.
    FinishHubs {
        objects: Vec<Id>,
    },
    Load(LoadRecord),
    /// Adds a client's token under a name that is free, or with `None` revokes the one of that name.
    SetToken {
        name: String,
        #[serde(with = "named")]
        token: Option<Token>,
    },
    /// Puts a policy in force. Refused unless it supersedes the one that was last set in this way.
    SetAccess(#[serde(with = "named")] Arc<AccessPolicy>),
    /// Commits nothing, and is answered with [`Outcome::Key`]. See [`Log::look_up_key`](crate::Log::look_up_key).
    LookUpKey {
        key: IdempotencyKey,
        sent_after: Commit,
    },
    /// Puts the cluster in a later format. Refused if it has a member that is not among those that are `known_by`.
    Upgrade {
        format: Format,
        known_by: Vec<NodeId>,
    },
    /// A write that clears one graph. The outcome is [`Outcome::Conflict`] unless that is within the bound.
    BoundedWrite(Write, SizeBound),
    /// Refused once a term has been numbered, and while a load is open. To set the same ones again changes nothing.
    SetBands(#[serde(with = "named")] Vec<Band>),
    /// A write whose quads are in the files of a load, which it commits. It has no quads or terms of its own, and the
    /// outcome of a load's commit unless it is a repeat or has a conflict.
    LargeWrite(Write, StagedChanges),
    /// Gives a stored prefix its IRI, or with `None` deletes it.
    SetPrefix {
        name: String,
        iri: Option<String>,
    },
    Timeline(TimelineChange),
    /// A write or a load's commit, of which the log keeps a [note](crate::CommitNote). See [`Record::by`].
    Authored(Authorship, Box<Record>),
    /// Commits nothing, and is answered with [`Outcome::Notes`].
    ReadNotes,
    Purge(PurgeStep),
    /// A write whose ids were all found at this commit or later. See [`Record::found_since`].
    FoundSince(Commit, Box<Record>),
    /// As [`Record::Authored`], for a write that undoes this commit in some graphs or in all. See [`Record::reverting`].
    Revert(Authorship, Commit, Box<Record>),
    /// Stores a [`GraphsPage`](crate::GraphsPage), whose id is in the outcome. A list is stored from its end. It is refused
    /// if this commit or a later one has a whole list.
    ListGraphs {
        commit: Commit,
        graphs: Vec<Id>,
        next: Option<Id>,
        is_first: bool,
    },
    /// Revokes these tokens for good, whether or not the cluster has them.
    Revoke(Revoked),
    /// Uses up the name under which it is sent, so that no record of that name is taken later. The outcome is
    /// [`Outcome::Withdrawn`], or [`Outcome::Repeated`] if one has been.
    Withdraw,
    /// Unless the key is used, no write with it is taken that looked it up before this commit. It is answered with [`Outcome::Key`].
    /// With a fingerprint other than 0, it uses the key up instead.
    WithdrawSendings(IdempotencyKey),
    /// A client's record, which is refused once its rights have ended. It is always the outermost.
    Warranted(Warrant, Box<Record>),
    /// A write whose client cannot see these graphs, and maybe others. Changes to them do not conflict with its reads.
    /// The outcome may be [`Outcome::ConflictIn`].
    WriteBeside(Write, Vec<Id>),
    LargeWriteWith(Write, StagedChanges, Provisos),
    /// As [`Record::WithdrawSendings`], for a key that another request has used. It still holds when that use is forgotten.
    WithdrawReuses(IdempotencyKey),
    /// A write of any size, some of whose removals would find nothing.
    WithIdle(Idle, Box<Record>),
    /// A write that tries again after the large write of this load has had a conflict. It does not wait for that one's turn, and ends it.
    /// A large write that names its own load says that it will keep the turn that a conflict gives it.
    InTurn(LoadId, Box<Record>),
    /// Commits nothing. It says that such a write is still to come.
    KeepTurn(LoadId),
    /// Commits nothing, and is answered with [`Outcome::KeysAfter`]. See [`Log::used_keys`](crate::Log::used_keys).
    ReadKeysAfter(Commit),
    /// Sets [`Layout::is_protected`](hexad_model::Layout::is_protected).
    Protect,
}

/// What the wrappers of a write tell the sequencer.
#[derive(Clone, Copy, Default)]
pub(crate) struct Remarks<'a> {
    pub idle: Option<&'a Idle>,
    pub turn: Option<LoadId>,
}

/// What the shards have said of a write's removals after a purge. The outcome is [`Outcome::StaleLookup`] unless it still holds.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Idle {
    pub looked_at: Commit,
    /// The positions of deletes whose quads no kept snapshot had. They get no tombstone. A large write has only these deletes.
    pub deletes: Vec<u32>,
    /// Graphs that were empty, and that the write only removes from. Its note does not list them, so no name needs an id for
    /// the note's sake. `None` if the write has more graphs than a note lists.
    pub graphs: Option<Vec<Id>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Authorship {
    pub name: String,
    /// The graphs of a load's files, if they are known and few. The log sees a write's for itself.
    pub loaded_graphs: Option<Vec<Id>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum PurgeStep {
    /// Gives up the snapshots before `through`, and takes the place of any earlier purge. The outcome is
    /// [`Outcome::Conflict`] if an earlier commit has a tag and is not among the `checked_tags`.
    Begin {
        through: Commit,
        checked_tags: Vec<Commit>,
    },
    /// Removes the terms of those `ids` that no commit after `unused_through` has inserted. The outcome is
    /// [`Outcome::Conflict`] if the leader cannot tell which those are. Refused while a load is open.
    /// Inline ids among them cease to be hubs.
    Erase {
        began_at: Commit,
        ids: Vec<Id>,
        unused_through: Commit,
        /// Every member that can be reached knows that its zone's base is at least this.
        base: Commit,
    },
    End {
        began_at: Commit,
    },
    /// Has the log trimmed up to here as soon as that is safe, however small it is.
    Trim,
}

/// A change to which past snapshots are kept.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum TimelineChange {
    /// Fails unless the snapshot is still kept, and the name is free.
    AddTag {
        name: String,
        commit: Commit,
    },
    DeleteTag {
        name: String,
    },
    /// Gives up the snapshots that were replaced this long ago. It is refused if there is nothing to do.
    Age {
        kept_ms: u64,
        /// Clients may not have seen a later commit yet, so none of those has replaced a snapshot.
        readable: Commit,
    },
    /// Gives every commit a new number, for a restore. It is refused if a quad has been inserted since `empty_at`.
    Renumber {
        empty_at: Commit,
        now_unix_us: u64,
    },
}

impl Record {
    /// This record with its author.
    pub fn by(self, authorship: Authorship) -> Self {
        Self::Authored(authorship, Box::new(self))
    }

    /// This authored write with the commit that it undoes.
    pub fn reverting(self, commit: Option<Commit>) -> Self {
        match (self, commit) {
            (Self::Authored(authorship, record), Some(commit)) => Self::Revert(authorship, commit, record),
            (record, _) => record,
        }
    }

    /// This write with its sender's word that it holds no id from before the erasure at `erased_at`, if there was one.
    pub fn found_since(self, erased_at: Commit) -> Self {
        if erased_at > 0 { Self::FoundSince(erased_at, Box::new(self)) } else { self }
    }

    /// This write with what is known of its removals.
    pub fn with_idle(self, idle: Option<Idle>) -> Self {
        match idle {
            Some(idle) => Self::WithIdle(idle, Box::new(self)),
            None => self,
        }
    }

    pub fn in_turn(self, turn: Option<LoadId>) -> Self {
        match turn {
            Some(owner) => Self::InTurn(owner, Box::new(self)),
            None => self,
        }
    }

    /// The record itself, the last erasure that its sender knew of, and what else that has said.
    pub(crate) fn unwrapped(&self) -> (&Self, Commit, Remarks<'_>) {
        let (mut record, mut erased_at, mut remarks) =
            (self.without_warrant().without_author(), 0, Remarks::default());
        loop {
            match record {
                Self::FoundSince(commit, inner) => (record, erased_at) = (inner, *commit),
                Self::WithIdle(idle, inner) => (record, remarks.idle) = (inner, Some(idle)),
                Self::InTurn(owner, inner) => (record, remarks.turn) = (inner, Some(*owner)),
                _ => return (record, erased_at, remarks),
            }
        }
    }

    pub(crate) fn without_warrant(&self) -> &Self {
        if let Self::Warranted(_, record) = self { record } else { self }
    }

    fn without_author(&self) -> &Self {
        if let Self::Authored(_, record) | Self::Revert(.., record) = self { record } else { self }
    }

    /// The earliest format that is served and has all that this record uses. It is refused until the cluster is in that one, since a
    /// node stops at an entry that it cannot read.
    fn since(&self) -> Format {
        // Rust 1.95 optimises the recursive form wrongly (journal/bugs/optimised-build-refuses-format-13.md).
        let layers = std::iter::successors(Some(self), |layer| match layer {
            Self::Authored(_, inner)
            | Self::Revert(.., inner)
            | Self::FoundSince(_, inner)
            | Self::WithIdle(_, inner)
            | Self::InTurn(_, inner)
            | Self::Warranted(_, inner) => Some(inner),
            _ => None,
        });
        layers.map(Self::outermost_since).fold(Format::FIRST, Format::max)
    }

    fn outermost_since(&self) -> Format {
        use {LoadRecord as Load, LoadStep as Step};
        // No pattern is a wildcard, so a new kind of record does not compile until it is given its format.
        match self {
            Self::Upgrade { .. } => Format::FIRST,
            // It has the format of the record within.
            Self::Warranted(..) => Format::FIRST,
            Self::WithIdle(..) | Self::InTurn(..) | Self::KeepTurn(_) => Format::V17,
            Self::ReadKeysAfter(_) | Self::Protect => Format::V18,
            Self::Write(_)
            | Self::BoundedWrite(..)
            | Self::WriteBeside(..)
            | Self::LargeWrite(..)
            | Self::LargeWriteWith(..)
            | Self::Authored(..)
            | Self::Revert(..)
            | Self::FoundSince(..)
            | Self::Withdraw
            | Self::WithdrawSendings(_)
            | Self::WithdrawReuses(_)
            | Self::LookUpKey { .. }
            | Self::ListGraphs { .. }
            | Self::ReadNotes
            | Self::Timeline(_)
            | Self::Purge(_)
            | Self::SetPlacement { .. }
            | Self::SetBands(_)
            | Self::StartHubs { .. }
            | Self::MoveHubEntries { .. }
            | Self::FinishHubs { .. }
            | Self::SetPrefix { .. }
            | Self::SetToken { .. }
            | Self::Revoke(_)
            | Self::SetAccess(_)
            | Self::Load(
                Load::Open { .. }
                | Load::OpenConfined { .. }
                | Load::Describe(..)
                | Load::Expire { .. }
                | Load::ExpireConfined { .. }
                | Load::AllowOvertaking(_)
                | Load::Step(
                    _,
                    Step::KeepAlive
                    | Step::Heartbeat
                    | Step::StartTerms(_)
                    | Step::ReserveIds(_)
                    | Step::AdoptTerms(_)
                    | Step::AdoptWave { .. }
                    | Step::PinHubs(_)
                    | Step::Commit(_)
                    | Step::CommitBounded { .. }
                    | Step::Abort
                    | Step::RequireNoInsertAfter(_)
                    | Step::ClearAtCommit(_)
                    | Step::RenumberAtCommit(_),
                ),
            ) => Format::OLDEST_SERVED,
        }
    }

    /// The outcome for a record that a cluster in the format `active` cannot take yet.
    pub(crate) fn refusal_in(&self, active: Format) -> Option<Outcome> {
        active.require(self.since(), "this").err().map(|refusal| Outcome::Refused(refusal.to_string()))
    }

    /// The client's idempotency key.
    pub(crate) fn key(&self) -> Option<IdempotencyKey> {
        match self {
            Self::Write(write)
            | Self::BoundedWrite(write, _)
            | Self::WriteBeside(write, _)
            | Self::LargeWrite(write, _)
            | Self::LargeWriteWith(write, ..) => write.key,
            Self::LookUpKey { key, .. } | Self::WithdrawSendings(key) => Some(*key),
            Self::Authored(_, record)
            | Self::Revert(.., record)
            | Self::FoundSince(_, record)
            | Self::WithIdle(_, record)
            | Self::InTurn(_, record)
            | Self::Warranted(_, record) => record.key(),
            _ => None,
        }
    }

    pub(crate) fn key_of_write_mut(&mut self) -> Option<&mut IdempotencyKey> {
        match self {
            Self::Write(write)
            | Self::BoundedWrite(write, _)
            | Self::WriteBeside(write, _)
            | Self::LargeWrite(write, _)
            | Self::LargeWriteWith(write, ..) => write.key.as_mut(),
            Self::Authored(_, record)
            | Self::Revert(.., record)
            | Self::FoundSince(_, record)
            | Self::WithIdle(_, record)
            | Self::InTurn(_, record)
            | Self::Warranted(_, record) => record.key_of_write_mut(),
            _ => None,
        }
    }

    /// Whether it is a look-up that carries an earlier one forward. It is refused whenever a write with its key would be.
    pub(crate) fn renews_key(&self) -> bool {
        matches!(self, Self::LookUpKey { key, sent_after } if key.unused_through.is_some_and(|it| it < *sent_after))
    }

    /// Whether it changes nothing, whenever it arrives.
    pub(crate) fn is_question(&self) -> bool {
        matches!(
            self.without_warrant(),
            Self::LookUpKey { .. }
                | Self::ReadNotes
                | Self::ReadKeysAfter(_)
                | Self::KeepTurn(_)
                | Self::Load(LoadRecord::Describe(..))
        )
    }

    /// A key for the token, prefix or tag that it changes, if it is an administrator's order. Those name no version of it.
    pub(crate) fn ordered_name(&self) -> Option<IdempotencyKey> {
        let name = match self {
            Self::SetToken { name, .. } => OrderedName::Token(name),
            Self::SetPrefix { name, .. } => OrderedName::Prefix(name),
            Self::Timeline(TimelineChange::AddTag { name, .. } | TimelineChange::DeleteTag { name }) => {
                OrderedName::Tag(name)
            }
            _ => return None,
        };
        Some(IdempotencyKey::new(name.key(), 0))
    }

    /// Whether it is a client's write, or a step by which a load brings in data. A dump opens a load too, but takes
    /// none of those steps.
    pub(crate) fn adds_data(&self) -> bool {
        match self {
            Self::Write(_)
            | Self::BoundedWrite(..)
            | Self::WriteBeside(..)
            | Self::LargeWrite(..)
            | Self::LargeWriteWith(..) => true,
            Self::Load(LoadRecord::Step(_, step)) => {
                matches!(
                    step,
                    LoadStep::StartTerms(_)
                        | LoadStep::AdoptTerms(_)
                        | LoadStep::AdoptWave { .. }
                        | LoadStep::Commit(_)
                        | LoadStep::CommitBounded { .. }
                )
            }
            _ => false,
        }
    }

    pub(crate) fn provisos(&self) -> Option<&Provisos> {
        if let Self::LargeWriteWith(.., provisos) = self { Some(provisos) } else { None }
    }

    /// About how much memory it takes.
    pub fn size_bytes(&self) -> usize {
        const FIXED_BYTES: usize = 256;
        FIXED_BYTES
            + match self {
                Self::Write(write) | Self::BoundedWrite(write, _) | Self::WriteBeside(write, _) => {
                    let patterns = write.reads.as_ref().map_or(0, |reads| size_of_val(&*reads.patterns));
                    let quads = size_of_val(&*write.deletes) + size_of_val(&*write.inserts);
                    write.terms.size_bytes() + size_of_val(&*write.clears) + quads + patterns
                }
                Self::LargeWrite(write, changes) | Self::LargeWriteWith(write, changes, _) => {
                    let patterns = write.reads.as_ref().map_or(0, |reads| size_of_val(&*reads.patterns));
                    size_of_val(&*write.clears)
                        + patterns
                        + size_of_val(&*write.deletes)
                        + named::size_bytes(changes)
                        + self.provisos().map_or(0, |it| size_of_val(&*it.absent))
                }
                Self::MoveHubEntries { quads, .. } => size_of_val(&**quads),
                Self::StartHubs { objects } | Self::FinishHubs { objects } => size_of_val(&**objects),
                Self::Load(record) => named::size_bytes(record),
                Self::SetToken { name, token } => {
                    name.len() + token.as_ref().map_or(0, |token| token.graphs.size_bytes())
                }
                Self::Revoke(revoked) => size_of_val(revoked.ids()),
                Self::SetBands(bands) => named::size_bytes(bands),
                Self::SetPrefix { name, iri } => name.len() + iri.as_ref().map_or(0, String::len),
                // The limits on a record's size do not depend on who sends it.
                Self::Authored(_, record)
                | Self::Revert(.., record)
                | Self::FoundSince(_, record)
                | Self::WithIdle(_, record)
                | Self::InTurn(_, record)
                | Self::Warranted(_, record) => record.size_bytes() - FIXED_BYTES,
                Self::Purge(PurgeStep::Erase { ids, .. }) => size_of_val(&**ids),
                Self::ListGraphs { graphs, .. } => size_of_val(&**graphs),
                Self::Purge(_) | Self::WithdrawReuses(_) | Self::KeepTurn(_) | Self::ReadKeysAfter(_) => 0,
                Self::Protect => 0,
                Self::Timeline(_) | Self::ReadNotes | Self::Withdraw | Self::WithdrawSendings(_) => 0,
                Self::SetAccess(_) | Self::LookUpKey { .. } | Self::Upgrade { .. } => 0,
                // It grows only with the cluster, and to refuse it would be to refuse a repair.
                Self::SetPlacement { .. } => 0,
            }
    }

    /// The most that its entry can take among this many `shards`. `None` if it holds no quads or terms, and so is small.
    pub(crate) fn bulk_bytes_max(&self, shards: usize) -> Option<u64> {
        const FIXED_BYTES: usize = 512;
        const SLICE_BYTES: usize = 16;
        const ID_BYTES: usize = 10;
        // An entry holds a quad up to three times, each with its side.
        const QUAD_BYTES: usize = 3 * (1 + 4 * ID_BYTES);
        let bytes = match self {
            Self::Write(write) | Self::BoundedWrite(write, _) | Self::WriteBeside(write, _) => {
                let Write { terms, clears, deletes, inserts, .. } = write;
                // A new term's id is there twice, beside its length.
                let terms_bytes = terms.size_bytes() + terms.len() * 3 * ID_BYTES;
                let clears_bytes = clears.len() * shards * (1 + ID_BYTES);
                terms_bytes + clears_bytes + (deletes.len() + inserts.len()) * QUAD_BYTES
            }
            Self::MoveHubEntries { quads, .. } => quads.len() * QUAD_BYTES,
            Self::Purge(PurgeStep::Erase { ids, .. }) => ids.len() * ID_BYTES,
            Self::ListGraphs { graphs, .. } => graphs.len() * 2 * ID_BYTES,
            _ => return None,
        };
        Some((FIXED_BYTES + shards * SLICE_BYTES + bytes) as u64)
    }
}

/// Changes to quads. Clears apply first, then deletes, then inserts.
///
/// Wherever it holds an id, a temporary one is a *slot*: its counter is a position in `terms`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Write {
    /// The client's idempotency key.
    pub key: Option<IdempotencyKey>,
    /// A commit at which the dictionary held none of `terms`.
    pub looked_up_at: Commit,
    /// Terms without an id. None of them is inline.
    pub terms: TermList,
    pub clears: Vec<GraphTarget>,
    pub deletes: Vec<Quad>,
    pub inserts: Vec<Quad>,
    pub reads: Option<Reads>,
    pub seen_graph: Option<SeenGraph>,
}

/// What a large write may say besides.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Provisos {
    /// As in [`Record::WriteBeside`].
    pub hidden: Option<Vec<Id>>,
    /// The stable hashes of terms that had no id at [`Write::looked_up_at`]. The look-up is stale if one has got one since.
    pub absent: Vec<u64>,
}

/// The deletes and inserts of a [`Record::LargeWrite`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StagedChanges {
    pub load: LoadId,
    pub staged: Vec<Staged>,
    pub additions: Additions,
    /// The graphs of its quads. Empty if they are more than [`Self::GRAPHS_MAX`].
    pub graphs: Vec<Id>,
}

impl StagedChanges {
    pub const GRAPHS_MAX: usize = 1024;
}

/// What the log remembers of an `Idempotency-Key`: which key it is, and which request it came with.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdempotencyKey {
    pub(crate) name: Key,
    pub(crate) fingerprint: u64,
    /// See [`IdempotencyKey::unused_through`].
    pub(crate) unused_through: Option<Commit>,
}

impl IdempotencyKey {
    /// `name` tells the key from all others, of all clients. `fingerprint` is a hash of the request: a write
    /// with a known name is a repeat if it has the same fingerprint, and is refused if it has another.
    pub fn new(name: impl AsRef<[u8]>, fingerprint: u64) -> Self {
        Self { name: Key::of_bytes(name.as_ref()), fingerprint, unused_through: None }
    }

    /// Says that the key was [found unused](KeyState::Unused). However long its write then takes to reach the log, that
    /// is taken only while the keys of all later commits are remembered.
    pub fn unused_through(self, commit: Commit) -> Self {
        Self { unused_through: Some(commit), ..self }
    }

    /// A number that is the same whenever the same request is sent with the same key, and otherwise differs.
    pub fn unique_number(self) -> u128 {
        self.name.bits() ^ u128::from(self.fingerprint)
    }
}

/// What the log knows of an idempotency key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyState {
    /// No commit up to this one has it, unless more than ten minutes before the request was sent.
    Unused { through: Commit },
    /// The request with this fingerprint made this commit.
    Used { commit: Commit, fingerprint: u64 },
    /// It is unused up to this commit, but its sendings may lately have been [withdrawn](Record::WithdrawSendings).
    Refused { commit: Commit },
}

impl KeyState {
    /// What a sending is told that may be older than such a commit.
    pub const WITHDRAWN: &str = "this request may have been sent before another with its Idempotency-Key was refused, so it \
                                 was not applied; if it is still wanted, send it again";
}

/// What a write was computed from. It commits only if nothing that matches has changed since `snapshot`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reads {
    pub snapshot: Commit,
    pub patterns: Vec<ReadPattern>,
}

/// `None` matches anything.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadPattern {
    pub subject: Option<Id>,
    pub predicate: Option<Id>,
    pub object: Option<Id>,
    pub graph: GraphTarget,
}

impl ReadPattern {
    pub fn of_quad(quad: Quad) -> Self {
        let [subject, predicate, object] = [quad.subject, quad.predicate, quad.object].map(Some);
        Self { subject, predicate, object, graph: GraphTarget::One(quad.graph) }
    }

    pub fn of_graph(graph: GraphTarget) -> Self {
        Self { subject: None, predicate: None, object: None, graph }
    }

    pub fn map_ids(self, map: impl Fn(Id) -> Id) -> Self {
        let [subject, predicate, object] = [self.subject, self.predicate, self.object].map(|id| id.map(&map));
        Self { subject, predicate, object, graph: self.graph.map_ids(map) }
    }
}

/// Whether a graph held a triple at `snapshot`. The write commits only if the same is true just before its commit.
///
/// Unlike [`Reads`] of the graph, this lets other writes add to it, or replace it, meanwhile.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeenGraph {
    pub snapshot: Commit,
    pub graph: Id,
    /// `None` if the graph was empty.
    pub witness: Option<Witness>,
}

/// Two proofs that a graph is not empty, either of which is enough: parts of one of its triples, and a count of them.
///
/// To empty the graph, writes must delete a triple with these parts, and `triples_min` different triples in all.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    /// The subject, the predicate and the object. `None` matches anything.
    pub parts: [Option<Id>; 3],
    pub triples_min: usize,
}

impl Witness {
    pub(crate) fn may_be(&self, quad: &Quad) -> bool {
        let ids = [quad.subject, quad.predicate, quad.object];
        self.parts.iter().zip(ids).all(|(part, id)| part.is_none_or(|part| part == id))
    }
}

impl SeenGraph {
    pub fn map_ids(self, map: impl Fn(Id) -> Id) -> Self {
        let witness = self.witness.map(|it| Witness { parts: it.parts.map(|part| part.map(&map)), ..it });
        Self { graph: map(self.graph), witness, ..self }
    }
}

/// A condition on the size of the graph that a commit clears.
///
/// Unlike [`Reads`] of the graph, this lets other commits write to it meanwhile, as long as they add little.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SizeBound {
    /// The graph was counted at this commit, or a later one.
    pub snapshot: Commit,
    /// How many it had then.
    pub triples: u64,
    /// How many it may have just before the commit.
    pub triples_max: u64,
}

impl SizeBound {}

/// The most that a commit inserts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Additions {
    /// `None` unless all the quads are in one graph.
    pub graph: Option<Id>,
    pub quads: u64,
}

impl Additions {
    /// Those of a load that does not say.
    pub(crate) const UNKNOWN: Self = Self { graph: None, quads: u64::MAX };

    /// The most that go into `graph`.
    pub(crate) fn to(self, graph: Id) -> u64 {
        if self.graph.is_none_or(|only| only == graph) { self.quads } else { 0 }
    }
}

/// The next unused counter, for each kind of term and each bucket.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Counters(Vec<u64>);

impl Default for Counters {
    fn default() -> Self {
        Self(vec![0; TermKind::ALL.len() * BUCKETS])
    }
}

impl Counters {
    pub fn get(&self, kind: TermKind, bucket: Bucket) -> u64 {
        self.0[Self::position(kind, bucket)]
    }

    pub fn get_mut(&mut self, kind: TermKind, bucket: Bucket) -> &mut u64 {
        &mut self.0[Self::position(kind, bucket)]
    }

    /// Whether no id has ever been given out.
    pub fn are_unused(&self) -> bool {
        self.0.iter().all(|&counter| counter == 0)
    }

    fn position(kind: TermKind, bucket: Bucket) -> usize {
        (kind as usize - 1) * BUCKETS + usize::from(bucket)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// `ids[i]` is the id of a write's `terms.get(i)`.
    Committed {
        commit: Commit,
        ids: Vec<Id>,
    },
    /// It had been committed before: under the same key, or by a try whose answer was lost. A write that
    /// only numbers terms, and has no key, never gets this outcome.
    Repeated {
        commit: Commit,
    },
    /// Another request was committed under the same idempotency key. Nothing changed.
    KeyReused {
        commit: Commit,
    },
    Key(KeyState),
    /// The request has been on its way for so long that the log may have forgotten its key. Nothing changed.
    KeyTooOld,
    /// The log no longer remembers all the terms that were numbered since the lookup. Look them up again,
    /// at `at_least` or later.
    StaleLookup {
        at_least: Commit,
    },
    /// What was read may have been overwritten.
    Conflict,
    /// The layout is not, or is no longer, one in which the record can be committed. Nothing changed.
    Refused(String),
    Load(LoadOutcome),
    /// As of the commit `through`.
    Notes {
        through: Commit,
        #[serde(with = "named")]
        notes: Box<crate::Notes>,
    },
    /// Terms were erased at this commit, and the write's ids may be among them. Look all its terms up again.
    Erased {
        at: Commit,
    },
    /// The name has been [withdrawn](Record::Withdraw), and nothing is taken under it any more.
    Withdrawn,
    /// As [`Outcome::Repeated`], if it was committed by another record with the same key.
    KeyRepeated {
        commit: Commit,
    },
    /// A conflict, unless all these graphs are hidden from the client too. They had their ids by the commit `through`.
    ConflictIn {
        graphs: Vec<Id>,
        through: Commit,
    },
    KeysAfter(crate::client::used_keys::NextKeys),
}

impl Outcome {}

/// A snapshot that holds every write acknowledged before it was asked for, and the layout that goes with it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadPoint {
    /// The last commit that a client may see.
    pub commit: Commit,
    /// The last commit that had been made. A recovery may yet drop those after `commit`.
    pub newest: Commit,
    /// As of `newest`.
    pub layout_version: Commit,
}

/// What one commit means for one shard.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ShardEvent {
    Changes(ShardChanges),
    /// These staged files of a bulk load become part of the shard.
    Adopt {
        load: LoadId,
        files: Vec<String>,
        /// What these graphs held before is removed in the same commit.
        clears: Vec<GraphTarget>,
    },
    Erase(Erasure),
}

/// The next stretch of a shard's feed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Tick {
    /// There is nothing else for the shard up to this commit.
    pub through: Commit,
    /// In order, and at most one for each commit.
    pub events: Vec<(Commit, ShardEvent)>,
    /// The Raft terms of all the commits in this stretch, with or without an event, and perhaps of the one before.
    pub terms: RaftTerms,
    /// A layout of this version or a later one knows of every layout change up to `through`.
    pub layout_version: Commit,
    /// Whether `through` was the newest commit that the sender knew of.
    pub is_current: bool,
}

/// The log no longer holds what a feed needs next. The replica must be copied from a peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Trimmed;

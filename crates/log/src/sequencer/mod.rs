//! The leader's decision on each record: refuse it, or turn it into the next entry.
//!
//! Within one term a leader's log only grows, so the sequencer can run ahead of what is committed: it keeps
//! a copy of the [`State`] with all its own proposals applied, and is thrown away when the term ends.
//!
//! What it remembers beyond that, recent terms and recent quads, is not replicated. A new leader reads
//! back the last few entries, and sends back every lookup and every read from before those.

mod admission;
mod claim;
mod growth;
mod idle;
mod large_write;
mod layout;
mod load;
mod notes;
mod purge;
mod recall;
mod terms;
mod timeline;
mod window;
mod write;

use hexad_model::{Commit, Error, NodeId, RandomId, Result, ShardId};
use raft::prelude::Entry;

pub use self::admission::ClearRoom;
use self::admission::RecentClears;
use self::claim::Claim;
pub use self::claim::{TURN_MAX, TURNS_KEPT_SINCE};
use self::growth::Growth;
use self::load::Heartbeats;
pub(crate) use self::notes::Provenance;
pub(crate) use self::recall::RECALLED_BYTES_MAX;
use self::terms::RecentTerms;
pub use self::window::PatternIndex;
use self::window::Window;
pub use self::write::unstored;
use crate::client::used_keys::NextKeys;
use crate::config::Limits;
use crate::entry::{Effect, encode_payload};
use crate::loads::{LoadOutcome, LoadRecord};
use crate::record::{IdempotencyKey, KeyState, Outcome, Record, Remarks, ShardEvent, Write};
use crate::state::{Key, KeyUse, State, WITHDRAWN, ZoneChange};

pub(crate) struct Sequencer {
    state: State,
    /// The last commit that is in `state`.
    last: Commit,
    terms: RecentTerms,
    window: Window,
    growth: Growth,
    heartbeats: Heartbeats,
    claim: Claim,
    clears: RecentClears,
    pub purge_needs: purge::Needs,
    limits: Limits,
}

/// What the files of idempotency keys said of a write's key.
#[derive(Clone, Copy)]
pub(crate) enum Filed {
    At(KeyUse),
    /// No commit up to this one has it.
    NotThrough(Commit),
}

pub(crate) enum Decision {
    /// The sequencer has counted this entry, so it must be proposed. The outcome holds once it commits.
    Propose(Proposal, Outcome),
    /// Nothing changes.
    Answer(Outcome),
}

pub(crate) struct Proposal {
    pub commit: Commit,
    pub payload: Vec<u8>,
    pub voter_change: Option<VoterChange>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum VoterChange {
    Add(NodeId),
    Remove(NodeId),
}

/// An entry that is being put together.
struct Draft {
    commit: Commit,
    effect: Effect,
    events: Vec<(ShardId, ShardEvent)>,
    voter_change: Option<VoterChange>,
}

/// `Err` is a refusal, which leaves the sequencer as it was.
type Verdict = std::result::Result<Outcome, Outcome>;

impl Sequencer {
    /// `state` holds every entry of the log, of which the last is `last`. `latest` are entries that end with it.
    pub fn new(state: State, last: Commit, latest: &[Entry], limits: Limits) -> Result<Self> {
        // Earlier entries may have numbered terms that are gone.
        let latest = &latest[latest.partition_point(|entry| entry.index <= state.layout.purge.erased_at)..];
        let unknown_through = last - latest.len() as u64;
        let mut sequencer = Self {
            state,
            last,
            terms: RecentTerms::new(unknown_through, limits.terms_bytes),
            window: Window::new(unknown_through, limits.window_bytes),
            heartbeats: Heartbeats::new(last),
            growth: Growth::new(unknown_through),
            claim: Claim::default(),
            clears: RecentClears::default(),
            purge_needs: purge::Needs::default(),
            limits,
        };
        latest.iter().try_for_each(|entry| sequencer.recall(entry))?;
        Ok(sequencer)
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// See [`Window::last_change`].
    pub fn last_change(&self, predicate: hexad_model::Id, object: Option<hexad_model::Id>) -> Commit {
        self.window.last_change(predicate, object)
    }

    pub fn size_bytes(&self) -> usize {
        self.terms.size_bytes() + self.window.size_bytes() + self.growth.size_bytes()
    }

    /// The commit that this request, or one with the same key, has made, and the outcome that follows from
    /// it. It may not be committed yet, and the outcome holds only once it is.
    pub fn earlier_commit(
        &self,
        request: Key,
        record: &Record,
        filed: Option<Filed>,
    ) -> Option<(Commit, Outcome)> {
        if let Some(KeyUse { commit, fingerprint }) = self.state.requests.get(request) {
            let outcome =
                if fingerprint == WITHDRAWN { Outcome::Withdrawn } else { Outcome::Repeated { commit } };
            return Some((commit, outcome));
        }
        // Every upload of a confined load asks this. What a deposed leader says of an open load is at worst incomplete.
        if let &Record::Load(LoadRecord::Describe(load, shard)) = record {
            return self.state.loads.describe(load, shard).map(|(commit, it)| (commit, Outcome::Load(it)));
        }
        if let Record::ReadNotes = record {
            return Some((
                self.last,
                Outcome::Notes { through: self.last, notes: self.state.notes.clone().into() },
            ));
        }
        if let &Record::ReadKeysAfter(commit) = record {
            let refusal = record.refusal_in(self.state.layout.format);
            let keys =
                || Outcome::KeysAfter(NextKeys::after(commit, &self.state.keys, self.state.lately_refused()));
            return Some((self.last, refusal.unwrap_or_else(keys)));
        }
        let key = record.key()?;
        let KeyUse { commit, fingerprint } = match filed {
            Some(Filed::At(first_use)) => first_use,
            _ => self.state.keys.recent.get(key.name)?,
        };
        if matches!(record, Record::LookUpKey { .. } | Record::WithdrawSendings(_)) {
            Some((commit, Outcome::Key(KeyState::Used { commit, fingerprint })))
        } else if fingerprint == key.fingerprint {
            // A large write leaves no name behind, but its load does.
            let is_own = matches!(record, Record::LargeWrite(_, it) | Record::LargeWriteWith(_, it, _)
                if self.state.loads.has_committed(it.load));
            match is_own {
                true => Some((commit, Outcome::Repeated { commit })),
                false => Some((commit, Outcome::KeyRepeated { commit })),
            }
        } else {
            Some((commit, Outcome::KeyReused { commit }))
        }
    }

    /// Whether a record that was sent after this commit could undo an order that was given after its sender had given up.
    pub fn is_overtaken(&self, record: &Record, sent_after: Commit) -> bool {
        record.ordered_name().is_some_and(|key| self.is_withdrawn(key.name, sent_after))
    }

    fn is_withdrawn(&self, key: Key, sent_after: Commit) -> bool {
        let refused = &self.state.refused_keys;
        sent_after < refused.get(key).map_or(refused.forgotten_through(), |it| it.commit)
    }

    /// Whether some keys were not yet in the files when those were searched, and are no longer here.
    pub fn is_out_of_date(&self, filed: Filed) -> bool {
        matches!(filed, Filed::NotThrough(through) if through < self.state.keys.recent.forgotten_through())
    }

    /// Decides on a record for which there is no [`Sequencer::earlier_commit`].
    fn decide(
        &mut self,
        request: Key,
        (record, remarks): (&Record, Remarks<'_>),
        provenance: Option<Provenance>,
        time_ms: u64,
    ) -> Result<Decision> {
        if let Some(refusal) = record.refusal_in(self.state.layout.format) {
            return Ok(Decision::Answer(refusal));
        }
        let mut draft = self.draft(time_ms);
        draft.effect.request = (!is_idempotent(record)).then_some(request);
        draft.effect.reverts = provenance.as_ref().and_then(|it| it.reverts);
        (draft.effect.key, draft.effect.note) = (record.key(), provenance.map(|it| it.note));
        let verdict = match record {
            Record::Write(write) | Record::BoundedWrite(write, _) | Record::WriteBeside(write, _) => {
                if let Some(refusal) = self.refusal_of_key(write, time_ms)? {
                    return Ok(Decision::Answer(refusal));
                }
                write::check(write)?;
                draft.effect.is_write = !is_idempotent(record);
                let bound = if let Record::BoundedWrite(_, bound) = record { Some(*bound) } else { None };
                let hidden = if let Record::WriteBeside(_, hidden) = record { Some(&**hidden) } else { None };
                self.write(write, bound, hidden, remarks, &mut draft)
            }
            Record::LargeWrite(write, changes) | Record::LargeWriteWith(write, changes, _) => {
                match self.refusal_of_key(write, time_ms)? {
                    Some(refusal) => Err(refusal),
                    None => self.large_write(
                        write,
                        changes,
                        record.provisos().unwrap_or(&Default::default()),
                        remarks,
                        &mut draft,
                    ),
                }
            }
            Record::MoveHubEntries { read_at, quads } => self.move_hub_entries(*read_at, quads, &mut draft),
            Record::SetPlacement { layout_version, placement } => {
                self.set_placement(*layout_version, placement, &mut draft)
            }
            Record::StartHubs { objects } => self.start_hubs(objects, &mut draft),
            Record::FinishHubs { objects } => self.finish_hubs(objects, &mut draft),
            Record::SetToken { name, token } => self.set_token(name, token.as_ref(), &mut draft),
            Record::Authored(..)
            | Record::Revert(..)
            | Record::FoundSince(..)
            | Record::WithIdle(..)
            | Record::InTurn(..)
            | Record::Warranted(..)
            | Record::ReadKeysAfter(_)
            | Record::ReadNotes => {
                return Err(Error::Internal("this record has no entry of its own".into()));
            }
            Record::ListGraphs { commit, graphs, next, is_first } => {
                self.list_graphs(*commit, graphs, *next, *is_first, &mut draft)
            }
            &Record::KeepTurn(owner) => {
                self.claim.keep(owner, time_ms);
                Err(Outcome::Load(LoadOutcome::Done(owner)))
            }
            Record::Purge(step) => self.purge(step, &mut draft),
            Record::Timeline(change) => self.change_timeline(change, &mut draft)?,
            Record::Upgrade { format, known_by } => {
                self.upgrade(*format, known_by, RandomId(request.bits()), &mut draft)
            }
            Record::SetBands(bands) => self.set_bands(bands, &mut draft),
            Record::SetPrefix { name, iri } => self.set_prefix(name, iri.as_deref(), &mut draft),
            Record::Protect => self.protect(&mut draft),
            Record::Revoke(revoked) => self.revoke(revoked.ids(), &mut draft),
            Record::SetAccess(policy) => self.set_access(policy, &mut draft),
            &Record::LookUpKey { key, sent_after } if record.renews_key() => {
                let renewed = KeyState::Unused { through: self.last.min(sent_after) };
                Err(self.lapse_of_look_up(key).unwrap_or(Outcome::Key(renewed)))
            }
            Record::LookUpKey { key, sent_after } if self.state.keys.remembers_for(*sent_after) => {
                if let (Some(left), None) = (self.state.keys.loss_left(time_ms), key.unused_through) {
                    return Err(Error::Unavailable(format!(
                        "a recovery has lost some idempotency keys, so for {} s more the log cannot tell whether this \
                         one was used. If it was not sent before the recovery, add this answer's header `Hexad-New-Key`. \
                         If it was, do not wait and repeat it: query the data to see whether the write is there",
                        left.as_secs() + 1
                    )));
                }
                // No further than `sent_after`, since the latest proposals may never be committed.
                let through = self.last.min(*sent_after);
                Err(Outcome::Key(match self.state.last_withdrawal(key.name, time_ms) {
                    Some(commit) => KeyState::Refused { commit: commit.max(through) },
                    None => KeyState::Unused { through },
                }))
            }
            Record::LookUpKey { .. } => Err(Outcome::KeyTooOld),
            Record::Load(record) => self.load(record, RandomId(request.bits()), &mut draft),
            &Record::WithdrawSendings(IdempotencyKey { fingerprint: fingerprint @ 1.., .. }) => {
                self.check_room_for_key(time_ms)?;
                Ok(Outcome::Key(KeyState::Used { commit: draft.commit, fingerprint }))
            }
            Record::WithdrawSendings(key) | Record::WithdrawReuses(key) => {
                (draft.effect.key, draft.effect.refused_key) = (None, Some(*key));
                Ok(Outcome::Key(KeyState::Refused { commit: draft.commit }))
            }
            Record::Withdraw => {
                draft.effect.withdrawn = draft.effect.request.take();
                Ok(Outcome::Withdrawn)
            }
        };
        if let Some(key) = record.ordered_name() {
            draft.effect.refused_key = Some(key);
        }
        Ok(match verdict {
            Ok(outcome) => Decision::Propose(self.finish(draft), outcome),
            Err(outcome) => Decision::Answer(outcome),
        })
    }

    fn refusal_of_key(&self, write: &Write, time_ms: u64) -> Result<Option<Outcome>> {
        let Some(key) = write.key else { return Ok(None) };
        match self.lapse_of_look_up(key) {
            None => self.check_room_for_key(time_ms).map(|()| None),
            refusal => Ok(refusal),
        }
    }

    /// The refusal of a key that may have been used or withdrawn since it was looked up.
    fn lapse_of_look_up(&self, key: IdempotencyKey) -> Option<Outcome> {
        let through = key.unused_through?;
        if through < self.state.keys.expired_through() {
            return Some(Outcome::KeyTooOld);
        }
        self.is_withdrawn(key.name, through).then(|| Outcome::Refused(KeyState::WITHDRAWN.into()))
    }

    fn check_room_for_key(&self, time_ms: u64) -> Result<()> {
        if self.state.keys.filed_at(time_ms) > self.limits.filed_keys {
            let reason = "the commit log holds as many idempotency keys as its memory allows";
            return Err(Error::Exhausted(reason.into()));
        }
        Ok(())
    }

    /// An entry that lets every voter trim its log up to `through`.
    pub fn allow_trimming(&mut self, through: Commit, time_ms: u64) -> Proposal {
        let mut draft = self.draft(time_ms);
        draft.effect.trimmable = Some(through);
        self.finish(draft)
    }

    /// An entry that sets or clears marks, or raises bases.
    pub fn change_zones(&mut self, changes: Vec<ZoneChange>, time_ms: u64) -> Proposal {
        let mut draft = self.draft(time_ms);
        draft.effect.zones = changes;
        self.finish(draft)
    }

    fn draft(&self, time_ms: u64) -> Draft {
        let effect = Effect { time_ms, ..Effect::default() };
        Draft { commit: self.last + 1, effect, events: Vec::new(), voter_change: None }
    }

    fn finish(&mut self, draft: Draft) -> Proposal {
        let Draft { commit, mut effect, events, voter_change } = draft;
        effect.note.take_if(|_| !effect.is_write);
        let payload = encode_payload(&effect, &events);
        // A load's step was applied in order to learn its outcome.
        effect.load = None;
        self.state.apply(commit, &effect);
        self.last = commit;
        Proposal { commit, payload, voter_change }
    }
}

impl Draft {
    fn committed(&self) -> Outcome {
        Outcome::Committed { commit: self.commit, ids: Vec::new() }
    }
}

/// Whether committing the record twice does no harm. Its sender then needs the whole outcome each time.
pub(crate) fn is_idempotent(record: &Record) -> bool {
    match record {
        Record::Write(write) | Record::BoundedWrite(write, _) | Record::WriteBeside(write, _) => {
            write.key.is_none()
                && write.clears.is_empty()
                && write.deletes.is_empty()
                && write.inserts.is_empty()
        }
        Record::Load(_)
        | Record::LargeWrite(..)
        | Record::LargeWriteWith(..)
        | Record::LookUpKey { .. }
        | Record::WithdrawSendings(_)
        | Record::WithdrawReuses(_)
        | Record::ReadNotes
        | Record::ReadKeysAfter(_)
        | Record::KeepTurn(_)
        | Record::ListGraphs { .. } => true,
        _ => false,
    }
}

#[cfg(test)]
mod tests;

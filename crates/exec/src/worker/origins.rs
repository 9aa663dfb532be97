//! Which of its shard's subjects a task has found each id beside, so that it can read the id's text from that subject's
//! [star](hexad_store::Snapshot::star_terms) in place of asking another shard.
//!
//! These are only hints. It notes the variables whose text may be wanted, and forgets all once it has many.

use hexad_model::{Id, TermList};
use hexad_plan::{Var, VarSet};
use hexad_store::Matches;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::Context;
use crate::budget::{Grant, SMALL_BYTES};
use crate::operator::Site;
use crate::physical::{Match, Op, Place};
use crate::rows::Batch;

const PAIRS_MAX: usize = 64 << 10;
const WANTED_IDS_MAX: usize = 16 << 10;

pub(crate) struct Origins {
    vars: VarSet,
    /// A subject, and an id in one of its quads.
    pairs: Mutex<(Vec<[Id; 2]>, Grant)>,
}

impl Origins {
    /// `None` if no text is wanted, or the shard has no stars.
    pub fn new(context: &Context, ops: &[Op], brought: &[Var]) -> Option<Self> {
        let mut vars = VarSet::default();
        if context.snapshot().has_star_files() {
            vars.extend(brought.iter().copied());
            ops.iter().for_each(|op| op.add_text_vars(&mut vars));
        }
        (!vars.is_empty()).then(|| Self { vars, pairs: Mutex::new((Vec::new(), context.grant())) })
    }

    /// Notes what `pattern` has found in `matches`, whose keys are rows of `batch` as `row_of` says.
    pub fn note_matches(
        &self,
        pattern: &Match,
        batch: &Batch,
        matches: &Matches,
        row_of: impl Fn(u32) -> u32,
    ) {
        let Some(subject) = pattern.subject_column() else { return };
        for (column, _) in
            pattern.free().filter(|&(column, var)| column != subject && self.vars.contains(var))
        {
            let ids = matches.columns[column].iter().copied();
            match pattern.places[subject] {
                Place::Const(subject) => self.note(ids.map(|id| [subject, id])),
                Place::Bound(var) => {
                    let subjects = batch.column(var);
                    self.note(
                        matches.key.iter().zip(ids).map(|(&key, id)| [subjects[row_of(key) as usize], id]),
                    );
                }
                Place::Free(_) => {
                    self.note(matches.columns[subject].iter().zip(ids).map(|(&it, id)| [it, id]))
                }
            }
        }
    }

    fn note(&self, new: impl ExactSizeIterator<Item = [Id; 2]>) {
        let (pairs, grant) = &mut *self.pairs.lock();
        if pairs.len() + new.len() > PAIRS_MAX {
            pairs.clear();
        }
        let bytes = 2 * (pairs.len() + new.len()).max(pairs.capacity() / 2) * size_of::<[Id; 2]>();
        if new.len() <= PAIRS_MAX && (bytes <= SMALL_BYTES || grant.try_reserve_spillable(bytes)) {
            pairs.extend(new.filter(|[_, id]| id.is_stored()));
        }
    }
}

impl Context {
    /// Appends those of the `wanted` ids that stars have, and their terms, while all `terms` stay within `max_bytes`.
    /// It reads no star only for the sake of the shard's own terms, and none if it would want over `terms_max` others of them.
    pub(super) fn read_stars(
        &self,
        wanted: impl Iterator<Item = Id> + Clone,
        terms_max: usize,
        max_bytes: usize,
        ids: &mut Vec<Id>,
        terms: &mut TermList,
    ) {
        let Some(origins) = &self.origins else { return };
        let is_own = |id| self.router.home(id) == self.shard;
        if wanted.clone().count() > WANTED_IDS_MAX || wanted.clone().all(is_own) {
            return;
        }
        let mut unplaced = FxHashSet::from_iter(wanted);
        let (mut placed, mut own) = (SmallVec::<[[Id; 2]; 32]>::new(), SmallVec::<[[Id; 2]; 8]>::new());
        for &[subject, id] in origins.pairs.lock().0.iter().rev() {
            if is_own(subject) && unplaced.remove(&id) {
                if is_own(id) { own.push([subject, id]) } else { placed.push([subject, id]) }
            }
        }
        if placed.len() > terms_max {
            return;
        }
        placed.sort_unstable();
        own.retain(|[subject, _]| placed.binary_search_by_key(subject, |[subject, _]| *subject).is_ok());
        own.extend(
            placed.iter().filter_map(|&[subject, _]| unplaced.remove(&subject).then_some([subject; 2])),
        );
        placed.extend(own);
        placed.sort_unstable();
        self.snapshot().star_terms(&placed, max_bytes, ids, terms);
    }
}

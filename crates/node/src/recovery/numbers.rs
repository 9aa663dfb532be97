//! What clients have called a commit that a recovery drops.
//!
//! Each leader draws its own numbers, and puts them into the layout. A node's notes and stores can show a commit of a leader
//! whose layout no folder has. An operator compares numbers to decide on a loss, so none is better than a wrong one.

use hexad_model::{Commit, CommitNumber, Layout, Timeline};

use super::history::Committed;
use crate::membership::shown_commit::Shown;

/// `None` unless `layout` knows the leader of `commit`, going by the `histories` and by the commits that were `shown`.
pub(super) fn known_number(
    commit: Commit,
    layout: &Layout,
    histories: &[Committed<'_>],
    shown: &[Shown],
) -> Option<CommitNumber> {
    let term_of =
        |commit| histories.iter().filter(|it| it.through >= commit).find_map(|it| it.terms.term_at(commit));
    // Its term may be later than the commit's own.
    let shown_term = || shown.iter().filter(|it| it.commit >= commit).map(|it| it.term).min();
    let is_known = commit <= layout.version
        || layout.format < Timeline::LEADERS_DRAW_SINCE
        || term_of(commit).or_else(shown_term).is_some_and(|term| Some(term) == term_of(layout.version));
    is_known.then(|| layout.timeline.number_of(commit))
}

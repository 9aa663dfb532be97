//! When a group's filters on text are applied, and on which shards.
//!
//! Reading a term costs far more than a join does. So such a filter waits for cheaper steps that remove rows, but never for
//! one that multiplies them, after which many tasks would read each term.

use hexad_model::{Result, TermParts};
use hexad_plan::order::{Action, FILTER_SELECTIVITY, Step};
use hexad_plan::{Group, VarSet};
use hexad_sparql::{Comparison, Expr};

use super::fragment::FILTER_CAP_FACTOR;
use super::group::EXPANSION_MIN;
use super::progress::Progress;
use super::{Fragment, Planner, RequiredProperties};

/// A filter that reads text waits for a step that is expected to leave no more than this share of the rows.
const POSTPONING_SELECTIVITY: f64 = 0.7;
/// Each text that the rows go to takes a stage. Any further ones are fetched, for the few rows that are left by then.
const JOURNEYS_MAX: usize = 3;

/// What the rows would do next if they did not go to their text.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Moment {
    /// Take a step where they are, so they would have to come back.
    Staying,
    Leaving,
    /// Leave the group, which has no step left.
    Last,
}

/// Whether the filter only says that a variable differs from another, or from an IRI. That removes hardly a row.
pub(super) fn only_keeps_apart(filter: &Expr) -> bool {
    let Expr::Not(test) = filter else { return false };
    let (Expr::SameTerm(pair) | Expr::Compare(Comparison::Equal, pair)) = &**test else { return false };
    pair.iter().all(|side| match side {
        Expr::Constant(term) => matches!(term.as_ref().parts(), TermParts::Iri(_)),
        _ => matches!(side, Expr::Column(_)),
    })
}

impl Planner<'_> {
    /// Whether the `steps` leave far fewer of the first one's rows before they multiply them. What other filters on text remove
    /// does not count, since those could wait just as well.
    pub(super) fn thins_out_soon(&self, progress: &Progress<'_>, steps: &[Step]) -> bool {
        let (first, atoms) = (steps[0], &progress.atoms);
        let mut bound: VarSet = atoms[first.fragment].columns.iter().map(|column| column.var).collect();
        let mut rows_before = first.rows_before;
        for step in steps.iter().filter(|step| step.fragment == first.fragment) {
            if let Action::Extend { atom } = step.action {
                let columns = &atoms[atom].columns;
                if columns.iter().any(|column| column.is_text_read && !bound.contains(column.var)) {
                    rows_before *= FILTER_SELECTIVITY;
                }
                bound.extend(columns.iter().map(|column| column.var));
            }
            if step.rows <= rows_before * self.tuned(POSTPONING_SELECTIVITY) {
                return true;
            }
            if step.rows > rows_before * EXPANSION_MIN {
                break;
            }
        }
        false
    }

    /// Applies the filters on text that the fragment can answer. The rows go to each text where that is cheaper than fetching it,
    /// and the other filters come first, so that fewer rows go. They keep what is `required`.
    pub(super) async fn filter_on_text(
        &mut self,
        group: &Group,
        progress: &mut Progress<'_>,
        mut fragment: Fragment,
        required: &RequiredProperties,
        moment: Moment,
    ) -> Result<Fragment> {
        let mut far = self.far_texts(group, progress, &fragment, required, moment).await?;
        loop {
            fragment = progress.apply_filters(fragment, |_, read| !read.overlaps(&far));
            let Some(var) = far.iter().next().filter(|_| !fragment.is_empty()) else { return Ok(fragment) };
            far = far.difference(&VarSet::of(var));
            let required = required.and(&progress.filtered).with_cap_times(FILTER_CAP_FACTOR);
            let rows = fragment.rows;
            fragment = self.move_home(fragment, var, false, &required).await?;
            // The estimate allowed for the filter, which the count does not.
            fragment.rows = rows.clamp(fragment.rows * FILTER_SELECTIVITY, fragment.rows);
        }
    }

    /// The variables whose filters are due, and whose text the rows had better go to.
    async fn far_texts(
        &self,
        group: &Group,
        progress: &Progress<'_>,
        fragment: &Fragment,
        required: &RequiredProperties,
        moment: Moment,
    ) -> Result<VarSet> {
        let is_far = self.is_filtered_text_far(fragment, if moment == Moment::Staying { 2.0 } else { 1.0 });
        let mut far = VarSet::default();
        for (filter, read) in progress.filters.iter().filter(|(_, read)| read.is_subset(&fragment.certain)) {
            if let [var] = read.to_vec()[..]
                && far.iter().count() < JOURNEYS_MAX
                && !fragment.ends_with_scan_of_object(var)
                && (is_far || self.is_worth_sifting(fragment, filter))
                && self.has_text(&group.triples, var).await?
            {
                far.insert(var);
            }
        }
        // A top-k by a number rules most rows out before their text is read, if that is in the same stage.
        if let Some(key) = required.ranked_by.filter(|&key| fragment.certain.contains(key))
            && moment == Moment::Last
            && !(is_far || far.is_empty())
            && !self.has_text(&group.triples, key).await?
        {
            return Ok(VarSet::default());
        }
        Ok(far)
    }
}

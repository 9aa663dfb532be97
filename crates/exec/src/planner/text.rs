//! Decides whether tasks fetch the text that they need, or the rows go to the shards that have it.
//!
//! A label lives on the shard of its own hash. So if each of n tasks tests a few hundred labels, they make n² calls, where
//! a stage that takes the rows to their labels makes n.

use hexad_model::{Id, Result};
use hexad_plan::order::{FILTER_SELECTIVITY, Site, shards_reached};
use hexad_plan::{Group, Kind, Plan, Select, Slot, Triple, Var};
use hexad_sparql::Expr;

use super::{Fragment, Planner, RequiredProperties};
use crate::dispatch::census::{Question, stored_ids};

/// A further stage is a further wait, which is worth this many calls.
const STAGE_CALLS: f64 = 8.0;
/// The stages that a star saves: one keeps its rows, one takes them to the text, and one joins the outcome with them.
const STAR_STAGES: f64 = 3.0;
/// Up to this many rows are sorted on the entry node, if any of this many first keys needs text from other shards.
const SORTED_HERE_ROWS_MAX: f64 = 1_000.0;
const SORT_KEYS_MAX: usize = 3;
/// Fetching this many terms costs more than a task does.
const SIFTED_ROWS_PER_SHARD_MIN: f64 = 2_000.0;

impl Planner<'_> {
    /// The columns whose text the last stage of `select` brings with its `rows`.
    pub(super) fn last_text<'s>(&self, rows: &Fragment, select: &'s Select) -> &'s [Var] {
        let tasks = rows.shards(self.near_shard).len() as f64;
        let is_worth_it = |needed: u64| rows.rows.min(tasks * needed as f64) <= needed as f64;
        if select.offset == 0 && select.rows_needed().is_none_or(is_worth_it) { &select.columns } else { &[] }
    }

    /// Whether so many `tasks` would make more calls for so many `terms` than so many further `stages` would.
    pub(super) fn is_text_far(&self, tasks: f64, terms: f64, stages: f64) -> bool {
        let shards = self.shards() as f64;
        let calls = tasks * shards_reached(terms / tasks.max(1.0), shards) * (shards - 1.0) / shards;
        calls > self.tuned(stages * shards_reached(terms, shards) + stages.ceil() * STAGE_CALLS)
    }

    /// As [`Planner::is_text_far`], for a filter that the fragment's estimate already allows for.
    pub(super) fn is_filtered_text_far(&self, fragment: &Fragment, stages: f64) -> bool {
        let tasks = fragment.shards(self.near_shard).len();
        self.is_text_far(tasks as f64, fragment.rows / FILTER_SELECTIVITY, stages)
    }

    /// Whether the filter has so many rows that they had better go to the shards that can [sift](Expr::clues) their text.
    pub(super) fn is_worth_sifting(&self, fragment: &Fragment, filter: &Expr) -> bool {
        let shards = self.shards() as f64;
        shards > 1.0
            && fragment.rows / FILTER_SELECTIVITY > self.tuned(SIFTED_ROWS_PER_SHARD_MIN) * shards
            && filter.clues().is_some()
    }

    /// Whether a star that is tried for so many `rows`, each on its own shard, would make too many calls for text.
    pub(super) async fn is_text_far_from_star(&self, star: &Group, centre: Slot, rows: f64) -> Result<bool> {
        let mut read =
            star.filters.iter().filter(|filter| filter.reads_text()).flat_map(|filter| filter.columns());
        let (Slot::Var(_), Some(var)) = (centre, read.find(|&var| Slot::Var(var) != centre)) else {
            return Ok(false);
        };
        drop(read);
        Ok(self.is_text_far(shards_reached(rows, self.shards() as f64), rows, STAR_STAGES)
            && self.has_text(&star.triples, var).await?)
    }

    /// Whether `select` sorts the rows of one pattern by the text of its object. A scan by objects finds them beside that text.
    pub(super) async fn is_sorted_by_object(&self, select: &Select) -> Result<bool> {
        let Kind::Group(Group { triples, members, .. }) = &select.input.kind else { return Ok(false) };
        match (&triples[..], &members[..], select.order.first().map(|key| &key.formula.expr)) {
            (
                [Triple { subject: Slot::Var(_), predicate: Slot::Const(_), object, .. }],
                [],
                Some(&Expr::Column(var)),
            ) if *object == Slot::Var(var) => self.has_text(triples, var).await,
            _ => Ok(false),
        }
    }

    /// Moves rows that are about to get their sort keys to where those take the fewest calls.
    pub(super) async fn approach_sort_keys(
        &mut self,
        rows: Fragment,
        select: &Select,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        let lowest = std::iter::successors(Some(&select.input), |plan| plan.row_input()).last();
        let Some(Plan { kind: Kind::Group(Group { triples, .. }), .. }) = lowest else { return Ok(rows) };
        let (tasks, are_few) =
            (rows.shards(self.near_shard).len() as f64, rows.rows <= self.tuned(SORTED_HERE_ROWS_MAX));
        // A few rows come back here if they are only kept, and the text that sorts them then serves the answer too.
        let (keys, stages) = if are_few { (SORT_KEYS_MAX, 0.1) } else { (1, 1.0) };
        // A top-k reads only the first bytes of the terms that its own shard has.
        let are_many = required.ranked_by.is_some()
            && self.shards() > 1
            && rows.rows / FILTER_SELECTIVITY > self.tuned(SIFTED_ROWS_PER_SHARD_MIN) * self.shards() as f64;
        if are_many || tasks > 1.0 && self.is_text_far(tasks, rows.rows, stages) {
            for key in select.order.iter().take(keys) {
                if let Expr::Column(var) = key.formula.expr
                    && rows.site() != Site::Home(var)
                    && !(required.sorted_by_object && rows.ends_with_scan_of_object(var))
                    && triples.iter().flat_map(Triple::vars).any(|bound| bound == var)
                    && self.has_text(triples, var).await?
                {
                    return if are_few {
                        self.share(rows, required).await
                    } else {
                        self.move_home(rows, var, false, required).await
                    };
                }
            }
        }
        Ok(rows)
    }

    /// False if a sample shows that most values of `var` are numbers or dates, which their ids hold.
    pub(super) async fn has_text(&self, triples: &[Triple], var: Var) -> Result<bool> {
        let binding = triples.iter().find(|triple| triple.object == Slot::Var(var) && !self.must_guess());
        let Some(&Triple { predicate: Slot::Const(predicate), .. }) = binding else { return Ok(true) };
        if self.layout.needs_census() {
            let [all, stored] =
                [false, true].map(|it| Question::about_objects(self.constants[predicate], it));
            let tallies = self.dispatcher.census(vec![all, stored]).await?;
            return Ok(2 * tallies[&stored].entries > tallies[&all].entries);
        }
        let mut entries = [0.0; 2];
        for (entries, objects) in entries.iter_mut().zip([stored_ids(), stored_ids().end..Id::MAX]) {
            *entries = Box::pin(self.count_objects(self.constants[predicate], vec![objects])).await?;
        }
        // Few different numbers may all be on other shards, whereas texts that are worth going to are on every one.
        Ok(entries[0] > entries[1])
    }
}

//! Turns `?s :p ?o FILTER(?o > 5 && ?o < 7)` into a seek, and likewise `?o IN (5, 7)` and `YEAR(?o) = 2020`.
//!
//! Numbers and dates are held in ids that sort as their values do, so in the `POS` ordering the matches lie in a few
//! ranges. The ranges may hold other entries too, and the filter still decides.

use std::ops::Range;

use hexad_model::{Id, Inline, Order, Result};
use hexad_plan::order::Atom;
use hexad_plan::{Group, Slot, Triple, Var};
use hexad_sparql::{Comparison, Expr, Function, ranges_within};

use super::Planner;
use crate::dispatch::census::{Question, Tally};

/// If the group can start from this few rows, counting a range would cost more than it could save.
const START_ROWS_MIN: f64 = 2_000.0;
/// A scan by object leaves the rows away from their subjects, so it is used only for up to this share of a predicate.
const SOUGHT_SHARE_MAX: f64 = 0.3;
/// Each count takes a call, so only this many of a group's patterns are tried.
const COUNTS_MAX: usize = 4;
/// Each number of an `IN` has a range for each of its spellings, some twenty.
const LISTED_NUMBERS_MAX: usize = 16;

/// The patterns whose objects are best found by a seek, if the group starts from them.
#[derive(Default)]
pub(super) struct Seeks(Vec<(Triple, Vec<Range<Id>>)>);

impl Seeks {
    pub fn objects_of(&self, triple: &Triple) -> Option<Vec<Range<Id>>> {
        self.0.iter().find(|(sought, _)| sought == triple).map(|(_, ranges)| ranges.clone())
    }
}

impl Planner<'_> {
    /// Counts the entries that the group's comparisons allow, and corrects the first `atoms`, which are its triples'.
    pub(super) async fn count_ranges(&self, group: &Group, atoms: &mut [Atom]) -> Result<Seeks> {
        let mut seeks = Seeks::default();
        if group.filters.is_empty() || atoms.iter().any(|atom| atom.rows < self.tuned(START_ROWS_MIN)) {
            return Ok(seeks);
        }
        let ranged = group.triples.iter().zip(atoms).filter_map(|(triple, atom)| {
            let (Slot::Var(_), Slot::Const(predicate), Slot::Var(var)) =
                (triple.subject, triple.predicate, triple.object)
            else {
                return None;
            };
            let ranges = ranges_that_pass(&group.filters, var)?;
            Some((triple, atom, self.constants[predicate], var, ranges))
        });
        for (triple, atom, predicate, var, ranges) in ranged.take(COUNTS_MAX).collect::<Vec<_>>() {
            let rows = self.count_objects(predicate, ranges.clone()).await?.max(1.0);
            if rows <= atom.rows * self.tuned(SOUGHT_SHARE_MAX) {
                atom.rows = rows;
                for column in &mut atom.columns {
                    column.distinct = column.distinct.min(rows);
                    column.filtered &= column.var != var;
                }
                seeks.0.push((*triple, ranges));
            }
        }
        Ok(seeks)
    }

    /// About how many entries the `predicate` has for some ranges of `objects`, judging by one shard.
    pub(super) async fn count_objects(&self, predicate: Id, objects: Vec<Range<Id>>) -> Result<f64> {
        if self.must_guess() {
            return Ok(super::guesses::ENTRIES_IN_RANGE);
        }
        let (shard, share) = if self.layout.needs_census() {
            // Common values are hubs, whose entries are only in the band of their subjects.
            let question = Question::about_objects(predicate, false);
            let Tally { entries, densest, .. } = self.dispatcher.census(vec![question]).await?[&question];
            (self.layout.owner(densest.0), densest.1.max(1) as f64 / entries.max(1) as f64)
        } else {
            (self.near_shard, self.layout.share(self.near_shard))
        };
        Ok(self.dispatcher.estimate_within(shard, (Order::Pos, vec![predicate]), objects).await? as f64
            / share)
    }
}

/// Sorted, disjoint ranges that hold every value of `var` that passes the `filters`. `None` if those say nothing of the kind.
fn ranges_that_pass(filters: &[Expr], var: Var) -> Option<Vec<Range<Id>>> {
    let bounds = filters.iter().filter_map(Expr::as_bound).filter(|(column, ..)| *column == var);
    if let Some(ranges) = ranges_within(bounds.map(|(_, comparison, id)| (comparison, id))) {
        return Some(ranges);
    }
    let is_var = |expr: &Expr| matches!(expr, Expr::Column(column) if *column == var);
    let alternatives = filters.iter().find_map(|filter| match filter {
        Expr::In(needle, list) if is_var(needle) && (1..=LISTED_NUMBERS_MAX).contains(&list.len()) => {
            let equal_to = |item: &Expr| {
                let &Expr::Inline(id) = item else { return None };
                ranges_within([(Comparison::Equal, id)].into_iter())
            };
            list.iter().map(equal_to).collect::<Option<Vec<_>>>()
        }
        Expr::Compare(Comparison::Equal, pair) => match &**pair {
            [Expr::Call(Function::Year, date), Expr::Inline(year)] if date.iter().all(is_var) => {
                ranges_of_year(*year)
            }
            _ => None,
        },
        _ => None,
    });
    let mut ranges = alternatives?.concat();
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, kept| {
        let overlaps = next.start <= kept.end;
        kept.end = if overlaps { kept.end.max(next.end) } else { kept.end };
        overlaps
    });
    Some(ranges)
}

/// Those of its dates, and those of its times.
fn ranges_of_year(year: Id) -> Option<Vec<Vec<Range<Id>>>> {
    let Inline::Integer(year @ 0..=9999) = Inline::from_id(year)? else { return None };
    let starts: [fn(u16) -> Inline; 2] = [
        |year| Inline::Date { year, month: 1, day: 1 },
        |year| Inline::DateTime { year, month: 1, day: 1, second_of_day: 0, utc: false },
    ];
    let within = |start: &fn(u16) -> Inline| {
        let [first, next] = [year, year + 1].map(|year| start(year as u16).id());
        ranges_within([(Comparison::GreaterOrEqual, first?), (Comparison::Less, next?)].into_iter())
    };
    starts.iter().map(within).collect()
}

//! Replaces the long scan at the start of a top-k by the first entries of an [ordered list](OrderedList).
//!
//! The scan becomes a seek for each id that the list gives, and the rest of the pipeline stays. So the snapshot alone decides which
//! rows there are, and the list only which ids need not be tried. Layers that are younger than the list give all of their ids.
//!
//! A walk that finds too few solutions is given up, and the scan runs after all. Each shard decides for itself, since the task's
//! output is the same. See journal/ordered-lists.md.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hexad_model::{Id, Order, Result, TermRef};
use hexad_plan::Var;
use hexad_sparql::Expr;
use hexad_store::{
    Collation, Derived, Matches, MemberKey, Ordered, OrderedList, OrderedRange, SEEK_WORK, Scan, TAIL_WEIGHT,
};
use rustc_hash::FxHashSet;

use super::{Threshold, standing};
use crate::budget::Grant;
use crate::operator::{Driver, Feed, Site, sort_keys};
use crate::physical::{Match, Op, Place};
use crate::rows::Batch;

/// A scan of fewer entries is as quick, and so is one of fewer than this many times the top.
const SCANNED_ENTRIES_MIN: f64 = 1_000.0;
const SCANNED_TOPS_MIN: f64 = 4.0;
/// So many of the patterns that only test the ids are counted.
const COUNTED_TESTS_MAX: usize = 4;
/// The first lot only shows how many ids are solutions. It has this part of the ids that are expected to be needed.
const FIRST_LOT_PARTS: usize = 8;
/// An id of a young layer takes this part of the time of another, since new ids lie close together.
const UNLISTED_SHARE: f64 = 0.5;
const LOT_IDS_MIN: f64 = 64.0;
const LOT_IDS_MAX: usize = 16 << 10;
const UNLISTED_IDS: usize = 4 << 10;
/// An id in a hash set that has just grown.
const TRIED_ID_BYTES: usize = 32;

/// The top rows of a pipeline that starts from nothing, and the operators that follow its top-k. `None` if it is better run as it is.
pub(crate) async fn walk<'a>(site: &'a dyn Site, ops: &'a [Op]) -> Result<Option<(Feed<'a>, &'a [Op])>> {
    let Some(way) = Way::through(ops) else { return Ok(None) };
    let Some(mut walk) = Walk::start(site, &way)? else { return Ok(None) };
    let end = way.between.len() + 2;
    let seek_member = |place| if place == Place::Free(way.member) { Place::Bound(way.member) } else { place };
    let seek = Match { places: way.scan.places.map(seek_member), may_be_long: false, ..way.scan.clone() };
    let (walked_ops, mut found) = ([&[Op::Match(seek)], &ops[1..end]].concat(), site.buffer());
    let lots = Feed::new(std::iter::from_fn(|| walk.next_lot().transpose()));
    let mut batches = Driver::new(site, &walked_ops, lots, usize::MAX)?;
    while let Some(batch) = batches.next().await? {
        found.push(batch)?;
    }
    drop(batches);
    site.share.budget.walks[usize::from(walk.is_given_up)].fetch_add(1, Relaxed);
    Ok((!walk.is_given_up).then(|| (Feed::buffer(site, Arc::new(found)), &ops[end..])))
}

/// A pipeline's top-k, and the range that lists its rows in about their order.
struct Way<'a> {
    scan: &'a Match,
    /// The first variable of the scan.
    member: Var,
    range: OrderedRange,
    top: usize,
    /// Those between the scan and the top-k.
    between: &'a [Op],
}

impl<'a> Way<'a> {
    fn through(ops: &'a [Op]) -> Option<Self> {
        let (Op::Match(scan @ Match { may_be_long: true, within: None, .. }), rest) = ops.split_first()?
        else {
            return None;
        };
        let (before, after) = ops.split_at(1 + rest.iter().take_while(|op| is_row_by_row(op)).count());
        let Op::SortKeys { partition, keys, tie_breakers, top: Some(top @ 1..), .. } = after.first()? else {
            return None;
        };
        let (member, &(Expr::Column(first), descending)) = (scan.leading_var()?, keys.first()?) else {
            return None;
        };
        if !partition.is_empty()
            || !scan.repeats().is_empty()
            || !keys.iter().all(|(key, _)| key.is_deterministic())
        {
            return None;
        }
        let range = if first == member {
            let prefix = match scan.constant_prefix()[..] {
                [first] => [first, Id::UNBOUND],
                [first, second] => [first, second],
                _ => return None,
            };
            let by_member = MemberKey::Term { descending };
            OrderedRange { order: scan.order, prefix, by_value: None, by_member }
        } else {
            let (position, predicate) = before.iter().enumerate().find_map(|(position, op)| match op {
                Op::Match(Match {
                    order: Order::Pso,
                    places: [Place::Const(predicate), subject, object],
                    ..
                }) if var_of(*subject) == Some(member) && var_of(*object) == Some(first) => {
                    Some((position, *predicate))
                }
                _ => None,
            })?;
            if !before[..position].iter().all(|op| keeps(op, member))
                || !before[position..].iter().all(|op| keeps(op, first))
            {
                return None;
            }
            let by_member = match keys.get(1) {
                _ if !before.iter().all(|op| keeps(op, member)) => MemberKey::Nothing,
                Some(&(Expr::Column(second), descending)) if second == member => {
                    MemberKey::Term { descending }
                }
                None if tie_breakers.by_id.first() == Some(&member) => MemberKey::Id,
                _ => MemberKey::Nothing,
            };
            let prefix = [predicate, Id::UNBOUND];
            OrderedRange { order: Order::Pso, prefix, by_value: Some(descending), by_member }
        };
        (first != member || before.iter().all(|op| keeps(op, member))).then_some(Self {
            scan,
            member,
            range,
            top: *top,
            between: &before[1..],
        })
    }

    /// How many entries of the list are expected for each solution, if its order and the patterns have nothing to do with each other.
    fn entries_per_row(&self, site: &dyn Site, scanned: f64) -> Result<f64> {
        let tests = self.between.iter().filter_map(|op| match op {
            Op::Match(Match {
                order: Order::Pos,
                places: [Place::Const(p), Place::Const(o), Place::Bound(var)],
                ..
            }) => (*var == self.member).then_some([*p, *o]),
            _ => None,
        });
        let tests = Vec::from_iter(tests.take(COUNTED_TESTS_MAX));
        if tests.is_empty() && self.range.by_value.is_none() {
            return Ok(1.0);
        }
        let all = site.snapshot().estimate(Order::Pso, &self.range.prefix[..1])?;
        let mut entries =
            if self.range.by_value.is_some() { (all.entries as f64 / scanned).max(1.0) } else { 1.0 };
        for prefix in tests {
            let passing = site.snapshot().estimate(Order::Pos, &prefix)?.entries.max(1);
            entries *= (all.distinct_next as f64 / passing as f64).max(1.0);
        }
        Ok(entries)
    }
}

fn var_of(place: Place) -> Option<Var> {
    match place {
        Place::Bound(var) | Place::Free(var) => Some(var),
        Place::Const(_) => None,
    }
}

/// Whether it holds no row back, and gives the same for a row each time.
fn is_row_by_row(op: &Op) -> bool {
    match op {
        Op::Match(_) | Op::Test(_) | Op::Project { .. } | Op::Assign { .. } | Op::KeepIf { .. } => true,
        Op::Rank(_) | Op::RankByText(_) => true,
        Op::Filter(expr) | Op::Extend { expr, .. } => expr.is_deterministic(),
        Op::Nested { ops, .. } => ops.iter().all(is_row_by_row),
        _ => false,
    }
}

/// Whether a variable that is bound in its input, or that it binds, is still there afterwards.
fn keeps(op: &Op, var: Var) -> bool {
    match op {
        Op::Match(pattern) => !pattern.dropped.contains(&var),
        Op::Test(test) => !test.dropped.contains(&var),
        Op::Project { vars, .. } => vars.contains(&var),
        Op::Nested { ops, outcome: None, .. } => ops.iter().all(|op| keeps(op, var)),
        _ => true,
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct OrderBy;

impl Collation for OrderBy {
    fn append_key(id: Id, term: Option<TermRef<'_>>, descending: bool, key: &mut Vec<u8>) {
        sort_keys::append_key(id, term, descending, key);
    }
}

struct Walk<'a> {
    site: &'a dyn Site,
    way: &'a Way<'a>,
    /// Those that may have more to give, the current one last.
    lists: Vec<Derived<OrderedList>>,
    /// The first entry of that one which has not been tried.
    next_entry: usize,
    /// If a list has to give more entries than this, the scan would be quicker.
    entries_max: usize,
    first_lot_ids: usize,
    unlisted: Scan,
    /// An id may have several values, and be in several layers.
    tried: FxHashSet<Id>,
    grant: Grant,
    is_given_up: bool,
}

impl<'a> Walk<'a> {
    fn start(site: &'a dyn Site, way: &'a Way<'a>) -> Result<Option<Self>> {
        let (snapshot, range, top) = (site.snapshot(), &way.range, way.top as f64);
        let scanned = way.scan.entries(site)? as f64;
        if scanned < site.tuned(SCANNED_ENTRIES_MIN.max(SCANNED_TOPS_MIN * top)) {
            return Ok(None);
        }
        let entries_max = scanned / site.tuned(1.0);
        let expected = top * way.entries_per_row(site, scanned)?;
        // A list has only the first half of its range.
        if expected > if range.by_value.is_some() { entries_max } else { entries_max / 2.0 } {
            return Ok(None);
        }
        let Some(Ordered { mut lists, rest }) =
            snapshot.ordered(*range, OrderBy, scanned as u64 * SEEK_WORK * TAIL_WEIGHT)?
        else {
            return Ok(None);
        };
        lists.reverse();
        let unlisted = rest.estimate(range.order, range.prefix())?.entries as f64;
        Ok((expected + unlisted * UNLISTED_SHARE <= entries_max).then(|| Self {
            site,
            way,
            lists,
            next_entry: 0,
            entries_max: (2.0 * entries_max) as usize,
            first_lot_ids: expected as usize / FIRST_LOT_PARTS,
            unlisted: range.scan(&rest),
            tried: FxHashSet::default(),
            grant: site.grant(),
            is_given_up: false,
        }))
    }

    fn next_lot(&mut self) -> Result<Option<Batch>> {
        let (site, threshold) = (self.site, self.site.threshold().lock().clone());
        let ids = if self.lists.is_empty() {
            let Some(ids) = self.unlisted_ids(&threshold)? else { return Ok(None) };
            Some(ids)
        } else {
            self.listed_ids(&threshold)
        };
        let has_room =
            |ids: &Vec<Id>| self.grant.try_reserve_spillable((self.tried.len() + ids.len()) * TRIED_ID_BYTES);
        let Some(mut ids) = ids.filter(has_room) else {
            self.is_given_up = true;
            return Ok(None);
        };
        site.spend(ids.len());
        self.tried.reserve(ids.len());
        ids.retain(|id| self.tried.insert(*id));
        ids.sort_unstable();
        Ok(Some(Batch::blank(ids.len()).bind([(self.way.member, ids)])))
    }

    /// `None` if the current list is unlikely to reach far enough.
    fn listed_ids(&mut self, threshold: &Threshold) -> Option<Vec<Id>> {
        let (list, start) = (self.lists.last()?, self.next_entry);
        let end = list.entries_before(|fence| threshold.excludes(fence));
        let reach = end.unwrap_or(list.ids().len()).min(self.entries_max);
        // How many more entries are needed at the least, and how many are to be tried next.
        let (needed, wanted) = if threshold.key.is_empty() {
            let (held, missing) =
                (threshold.held_rows as f64, self.way.top.saturating_sub(threshold.held_rows) as f64);
            // It is two deviations too low, so that few ids are tried needlessly.
            let entries_per_row = start as f64 / (held + 2.0 * held.sqrt() + 3.0);
            let wanted = ((missing + 2.0 * missing.sqrt()) * entries_per_row) as usize;
            ((missing * entries_per_row) as usize, wanted.max(self.first_lot_ids))
        } else if end.is_none() && self.way.range.by_member == MemberKey::Nothing {
            // The rest of the list most likely ties with the threshold.
            return None;
        } else {
            (0, start.max(self.first_lot_ids))
        };
        if end.is_none_or(|end| end > reach.max(start)) && start + needed >= reach {
            return None;
        }
        let wanted = wanted.max(self.site.tuned(LOT_IDS_MIN).ceil() as usize).min(LOT_IDS_MAX);
        let stop = (start + wanted.min(self.site.batch_rows(wanted))).min(reach).max(start);
        let ids = list.ids()[start..stop].to_vec();
        self.next_entry = stop;
        if end.is_some_and(|end| stop >= end) {
            self.lists.pop();
            self.next_entry = 0;
        }
        Some(ids)
    }

    /// `None` if no more are left.
    fn unlisted_ids(&mut self, threshold: &Threshold) -> Result<Option<Vec<Id>>> {
        let (range, mut found) = (&self.way.range, Matches::default());
        if !self.unlisted.next(&mut found, self.site.batch_rows(UNLISTED_IDS).min(UNLISTED_IDS))? {
            return Ok(None);
        }
        let is_out = |row: usize| {
            let standing = range.by_value.and_then(|descending| standing(found.columns[2][row], descending));
            standing.is_some_and(|standing| threshold.excludes_standing(standing))
        };
        let members = &found.columns[range.prefix().len()];
        Ok(Some((0..found.len()).filter(|&row| !is_out(row)).map(|row| members[row]).collect()))
    }
}

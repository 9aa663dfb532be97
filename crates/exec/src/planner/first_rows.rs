//! The first solutions of a query without `ORDER BY`, in [the order of its pages](hexad_plan::TieBreakers), without finding all.
//!
//! Tasks stop at a cap, and say so. If none did, the answer was short, and that try is the only one. Otherwise the pattern is
//! evaluated for a *window* of the first values of the order's first variable, and then for the next, until there are enough rows.
//! If a single value has too many, it is fixed, and the next variable is treated alike. A union is searched arm by arm.
//!
//! A search that does not pay is given up, and all begins again with a higher cap. So effort decides only how the rows are
//! found, and never which. See journal/paging.md.

use futures::future::BoxFuture;
use hexad_model::{Format, Result};
use hexad_plan::order::Atom;
use hexad_plan::{Kind, Plan, Select, Source, TieBreakers, Var, VarSet};

use super::first_values::Key;
use super::fragment::FILTER_CAP_FACTOR;
use super::{Fragment, Location, Planner};
use crate::physical::{ENTRY, Fold, Route, ShardIndex};

/// The tasks of a stage first stop after about this many rows in all. The caps grow so fast that the last try outweighs the rest.
const FIRST_CAP_ROWS: f64 = 512.0;
const CAP_GROWTH: u64 = 64;
/// The most that a window grows by at once. A search's cap is this much higher than that of the try before it.
const WINDOW_GROWTH: u64 = 16;
/// The first window has this many times the values that are expected to be enough.
const WINDOW_MARGIN: f64 = 8.0;
const WINDOW_SHRINKAGE: u64 = 8;
/// How many of a search's tries may reach the cap, beside one for each variable of the order.
const SETBACKS_MAX: usize = 6;
/// Each piece is a branch, with a task of its own. More are made one.
const PIECES_MAX: usize = 16;

/// One search for the first rows.
struct Search {
    /// The rows so far, with their sort keys, on the near shard.
    pieces: Fragment,
    cap: u64,
    setbacks_left: usize,
    /// If not, all the rows must come from one try.
    takes_pieces: bool,
    /// Whether the pieces come from several arms of a union, and so may have equal rows.
    has_arms: bool,
}

/// How many rows a part of a search has added. If they are fewer than were needed, they are all of that part. `None` if the search
/// is given up.
type Found = Option<u64>;

impl Planner<'_> {
    /// Before format 17, another page may come from a node that knows only the older order.
    pub(super) fn tie_breakers<'s>(&self, select: &'s Select) -> &'s TieBreakers {
        let newer = select.tie_breakers_since_17.as_ref().filter(|_| self.layout.format >= Format::V17);
        newer.unwrap_or(&select.tie_breakers)
    }

    /// An early stop evaluates the rows with the first ids. If one of them could fail, the status would tell of hidden graphs.
    pub(super) fn may_skip_rows(&self, select: &Select) -> bool {
        !self.must_guess() || select.input.only_matches()
    }

    /// Whether the rows of its `LIMIT` may be found without all the others.
    pub(super) fn can_stop_early(&self, select: &Select) -> bool {
        let unit = VarSet::default();
        let has_way_in = |key: Key| {
            self.sources(select, key, &unit).is_some() || select.input.alternatives(key.var).len() > 0
        };
        select.limit.is_some()
            && self.may_skip_rows(select)
            && (select.takes_any_rows() || self.next_key(select, &unit).is_some_and(has_way_in))
    }

    /// Sends the solutions to one place, where [`super::summary::final_ops`] are still to be applied.
    pub(super) async fn select_at(&mut self, select: &Select, place: ShardIndex) -> Result<Fragment> {
        let Some(parts) = self.path_parts(select) else { return self.select_whole_at(select, place).await };
        let rows = Box::pin(self.select_in_parts(select, parts, place)).await?;
        Ok(arrived_at(rows, place))
    }

    /// As [`Planner::select_at`], in the order of the tie-breakers alone.
    pub(super) async fn select_whole_at(&mut self, select: &Select, place: ShardIndex) -> Result<Fragment> {
        let enclosing = self.truncated;
        let rows = match select.rows_needed().filter(|_| self.can_stop_early(select)) {
            Some(needed) => self.first_rows(select, needed, place).await?,
            None => self.try_select(Fragment::unit(), select, None, place).await?,
        };
        self.truncated = enclosing;
        Ok(arrived_at(rows, place))
    }

    async fn try_select(
        &mut self,
        seed: Fragment,
        select: &Select,
        cap: Option<u64>,
        place: ShardIndex,
    ) -> Result<Fragment> {
        self.truncated = false;
        let rows = self.solutions(seed, select, cap, &VarSet::default()).await?;
        self.send_solutions(rows, select, place).await
    }

    async fn first_rows(&mut self, select: &Select, needed: u64, place: ShardIndex) -> Result<Fragment> {
        let first_cap = self.tuned(FIRST_CAP_ROWS) / (self.shards() as f64).sqrt()
            * if select.distinct { FILTER_CAP_FACTOR } else { 1.0 };
        let mut cap = Some(needed.saturating_mul(2).max(first_cap as u64).max(1));
        let mut is_long = !select.takes_any_rows() && Box::pin(self.is_surely_long(select, cap)).await?;
        loop {
            if !std::mem::take(&mut is_long) {
                let rows = self.try_select(Fragment::unit(), select, cap, place).await?;
                if !self.truncated || (select.takes_any_rows() && rows.rows >= needed as f64) {
                    return Ok(rows);
                }
            }
            if let Some(cap) = cap.filter(|_| !select.takes_any_rows())
                && let Some(rows) = Box::pin(self.search_first_rows(select, needed, cap)).await?
            {
                return self.send_solutions(rows, select, place).await;
            }
            cap = cap.and_then(|cap| cap.checked_mul(CAP_GROWTH));
        }
    }

    /// Whether a try would reach the `cap`, going by statistics that take no call.
    async fn is_surely_long(&self, select: &Select, cap: Option<u64>) -> Result<bool> {
        if !matches!(&select.input.kind, Kind::Group(group) if group.filters.is_empty()) {
            return Ok(false);
        }
        let rows_min = cap
            .map_or(f64::INFINITY, |cap| cap as f64 * self.shards() as f64 * self.tuned(CAP_GROWTH as f64));
        let is_long = |all: Atom| {
            let values = |var: &Var| all.column(*var).map_or(1.0, |column| column.distinct);
            let different =
                if select.distinct { select.columns.iter().map(values).product() } else { all.rows };
            all.rows.min(different) > rows_min
        };
        Ok(self.size_of_scans(&select.input).await?.is_some_and(is_long))
    }

    /// Solutions that include the first `needed`, of a pattern that has reached `cap`. `None` if the search does not pay.
    async fn search_first_rows(
        &mut self,
        select: &Select,
        needed: u64,
        cap: u64,
    ) -> Result<Option<Fragment>> {
        let mut search = Search {
            pieces: Fragment::empty(),
            cap: cap.saturating_mul(WINDOW_GROWTH),
            setbacks_left: self.setbacks_max(select),
            takes_pieces: !self.program.has_service && select.input.can_be_found_in_parts(),
            has_arms: false,
        };
        if self.search_under(&mut search, select, Fragment::unit(), needed).await?.is_none() {
            return Ok(None);
        }
        if !(select.distinct && search.has_arms) || search.pieces.is_empty() {
            return Ok(Some(search.pieces));
        }
        let columns = select.columns.iter().copied().collect();
        self.reduce(search.pieces, &columns, Fold::LeastNote).await.map(Some)
    }

    fn setbacks_max(&self, select: &Select) -> usize {
        SETBACKS_MAX + self.tie_breakers(select).by_id.len()
    }

    /// What decides the order of the rows that agree on `fixed`, if that is one variable.
    fn next_key(&self, select: &Select, fixed: &VarSet) -> Option<Key> {
        let ties = self.tie_breakers(select);
        let by_id = ties.by_id.iter().map(|&var| Key { var, is_by_id: true });
        // Several terms have one hash together.
        let by_term =
            ties.by_term.iter().filter(|_| ties.by_term.len() == 1).map(|&var| Key { var, is_by_id: false });
        let (column, key) = by_id.chain(by_term).find_map(|key| {
            Some((key.var, Key { var: open_variable(key.var, &select.input, fixed)?, ..key }))
        })?;
        // Otherwise two windows could have equal rows.
        let is_kept = !select.distinct || select.columns.contains(&column);
        (select.order.is_empty() && is_kept).then_some(key)
    }

    /// The variables of the order in which rows that agree on `fixed` can differ.
    fn open_variables(&self, select: &Select, fixed: &VarSet) -> VarSet {
        self.tie_breakers(select).vars().filter_map(|var| open_variable(var, &select.input, fixed)).collect()
    }

    /// Where the values of `key` can be listed, if that may cost less than finding the rows.
    fn sources<'s>(&self, select: &'s Select, key: Key, fixed: &VarSet) -> Option<Vec<Source<'s>>> {
        let sources = select.input.sources(key.var, fixed)?;
        let is_all_the_work = sources.iter().any(|source| matches!(source, Source::Reach(_)))
            && !self.open_variables(select, &fixed.with([key.var])).overlaps(&select.input.certain);
        (!is_all_the_work).then_some(sources)
    }

    /// Finds the first `needed` of the rows that agree with the one row of `fixed`. Together they have reached the cap.
    fn search_under<'s>(
        &'s mut self,
        search: &'s mut Search,
        select: &'s Select,
        fixed: Fragment,
        needed: u64,
    ) -> BoxFuture<'s, Result<Found>> {
        Box::pin(async move {
            self.descend()?;
            let found = match self.next_key(select, &fixed.vars) {
                Some(key) if let Some(sources) = self.sources(select, key, &fixed.vars) => {
                    let enclosing = self.whole_reach_of.clone();
                    if sources.iter().any(|source| matches!(source, Source::Reach(_))) {
                        self.whole_reach_of = Some(fixed.vars.clone());
                    }
                    let found = self.search_by_values(search, select, fixed, (key, &sources), needed).await?;
                    self.whole_reach_of = enclosing;
                    found
                }
                Some(key) if search.takes_pieces && select.input.alternatives(key.var).len() > 0 => {
                    self.search_by_arms(search, select, fixed, key.var, needed).await?
                }
                _ => self.search_all(search, select, fixed, needed).await?,
            };
            self.nesting -= 1;
            Ok(found)
        })
    }

    async fn search_by_values(
        &mut self,
        search: &mut Search,
        select: &Select,
        fixed: Fragment,
        (key, sources): (Key, &[Source<'_>]),
        needed: u64,
    ) -> Result<Found> {
        // To try more values than the pattern has rows would cost more than to find all of those.
        let (mut window, values_max) = if fixed.is_unit() {
            let all = self.statistics().member_atom(&select.input, &VarSet::default()).await?;
            let rows_per_value = all.column(key.var).map_or(1.0, |column| all.rows / column.distinct);
            let window = needed as f64 * self.tuned(WINDOW_MARGIN) / rows_per_value;
            ((window.ceil() as u64).clamp(1, needed.max(1)), search.cap.max(all.rows as u64))
        } else {
            (1, search.cap)
        };
        let mut values = self.first_values(&fixed, key, sources, needed).await?;
        let (mut done, mut found, mut has_been_short) = (0u64, 0, false);
        // Where the last window ends that has reached the cap. Up to there, windows do not grow.
        let mut dense_end = 0;
        loop {
            let end = done.saturating_add(window);
            if values.count < end && !values.are_all {
                let entries = end.max(values.entries.saturating_mul(4));
                if entries > values_max {
                    return Ok(None);
                }
                values = self.first_values(&fixed, key, sources, entries).await?;
            }
            let taken = window.min(values.count.saturating_sub(done));
            if taken == 0 && values.are_all {
                return Ok(Some(found));
            } else if taken == 0 {
                continue;
            }
            let (seed, is_last) =
                (values.window(done, taken), values.are_all && done + taken == values.count);
            // The only value has all the rows, and those are known to be too many.
            let mut rows = None;
            if !(is_last && values.count == 1) {
                rows = self.try_piece(search, select, seed.clone(), taken).await?;
            }
            let added = match rows {
                Some(rows) if !search.takes_pieces && rows.rows < needed as f64 && !is_last => {
                    (window, has_been_short) = (window.saturating_mul(WINDOW_GROWTH), true);
                    continue;
                }
                Some(rows) => self.keep_piece(search, rows).await?,
                None if search.setbacks_left == 0 || has_been_short => return Ok(None),
                None if taken > 1 => {
                    // To close in on the value that has the many rows is one setback, however many tries it takes.
                    search.setbacks_left += usize::from(done < dense_end);
                    // If they came at once, then most values are like that.
                    window = if done == 0 { 1 } else { taken.div_ceil(WINDOW_SHRINKAGE) };
                    dense_end = if done == 0 { 0 } else { done + taken };
                    continue;
                }
                None => {
                    dense_end = 0;
                    let value = self.run(seed, Route::To(vec![self.near_shard])).await?;
                    match self.search_under(search, select, value, needed - found).await? {
                        Some(added) if search.takes_pieces || is_last || added >= needed => added,
                        _ => return Ok(None),
                    }
                }
            };
            (done, found) = (done + taken, found + added);
            if found >= needed {
                return Ok(Some(found));
            }
            if done < dense_end {
                continue;
            }
            let growth = (needed - found).saturating_mul(2).checked_div(added).unwrap_or(WINDOW_GROWTH);
            window = window.saturating_mul(growth.clamp(1, WINDOW_GROWTH));
        }
    }

    /// The first rows of a union are among the first of its arms.
    async fn search_by_arms(
        &mut self,
        search: &mut Search,
        select: &Select,
        fixed: Fragment,
        var: Var,
        needed: u64,
    ) -> Result<Found> {
        let (is_first_union, mut found) = (!std::mem::replace(&mut search.has_arms, true), 0);
        let mut grant = self.site.grant();
        grant.reserve_required(self.program.text_bytes, "a copy of its plan")?;
        for input in select.input.alternatives(var) {
            // Joined unions have exponentially many arms, so those share what one arm of the first may spend.
            if is_first_union {
                search.setbacks_left = search.setbacks_left.max(self.setbacks_max(select));
            }
            let arm = select.with_input(input);
            let added = match self.try_piece(search, &arm, fixed.clone(), 1).await? {
                Some(rows) => self.keep_piece(search, rows).await?,
                None if search.setbacks_left == 0 => return Ok(None),
                None => match self.search_under(search, &arm, fixed.clone(), needed).await? {
                    Some(added) => added,
                    None => return Ok(None),
                },
            };
            found = if select.distinct { found.max(added) } else { found + added };
        }
        Ok(Some(found))
    }

    /// For rows that cannot be narrowed down any further.
    async fn search_all(
        &mut self,
        search: &mut Search,
        select: &Select,
        fixed: Fragment,
        needed: u64,
    ) -> Result<Found> {
        // If they all tie, any of them will do.
        if self.open_variables(select, &fixed.vars).is_empty() {
            let rows = self.try_select(fixed.clone(), select, Some(search.cap), self.near_shard).await?;
            if rows.rows >= if select.distinct { 1.0 } else { needed as f64 } {
                return self.keep_piece(search, rows).await.map(Some);
            }
        }
        let is_whole = fixed.is_unit();
        let rows = self.try_select(fixed, select, None, self.near_shard).await?;
        // If they are few, the cap is too low for some step that any other value may have to take too.
        if rows.rows < needed as f64 && !is_whole {
            return Ok(None);
        }
        self.keep_piece(search, rows).await.map(Some)
    }

    /// The first rows for a `seed` of so many `values`, unless a task reaches the cap.
    async fn try_piece(
        &mut self,
        search: &mut Search,
        select: &Select,
        seed: Fragment,
        values: u64,
    ) -> Result<Option<Fragment>> {
        let cap = search.cap.max(values.saturating_mul(4));
        let rows = self.try_select(seed, select, Some(cap), self.near_shard).await?;
        search.setbacks_left = search.setbacks_left.saturating_sub(self.truncated.into());
        Ok((!self.truncated).then_some(rows))
    }

    /// Gives the number of `rows`.
    async fn keep_piece(&mut self, search: &mut Search, rows: Fragment) -> Result<u64> {
        let count = rows.rows as u64;
        let mut pieces = Fragment::union([std::mem::replace(&mut search.pieces, Fragment::empty()), rows]);
        if pieces.branches.len() > PIECES_MAX {
            pieces = self.run(pieces, Route::To(vec![self.near_shard])).await?;
        }
        search.pieces = pieces;
        Ok(count)
    }
}

/// The [original](Plan::original_of) of `var`, if solutions of `plan` that agree on `fixed` can differ in it.
fn open_variable(var: Var, plan: &Plan, fixed: &VarSet) -> Option<Var> {
    Some(plan.original_of(var)).filter(|&var| plan.vars.contains(var) && !fixed.contains(var))
}

fn arrived_at(rows: Fragment, place: ShardIndex) -> Fragment {
    let location = if place == ENTRY { Location::Scattered } else { Location::Shard(place) };
    Fragment { location, may_repeat: false, ..rows }
}

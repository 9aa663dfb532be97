//! The planner's picture of rows that it never sees.

use hexad_model::{Error, Order, Result};
use hexad_plan::order::Site;
use hexad_plan::{Var, VarSet};
use hexad_sparql::Expr;
use smallvec::SmallVec;

use crate::dispatch::{Branch, Start};
use crate::physical::{Fold, Op, Operand, Place, Reduce, Route, ShardIndex};
use crate::protocol::Source;
use crate::rows::Batch;

/// A longer pipeline is cut in two, since each operator holds a batch and a stack frame.
const PIPELINE_OPS_MAX: usize = 24;
/// Rows are known to repeat if no more than this share of them can differ.
const REPEATED_SHARE_MAX: f64 = 0.8;
/// Starting an operator costs as much as handling this many rows.
const OPERATOR_ROWS: f64 = 20.0;
/// Nothing says how many rows a filter removes. Under a `LIMIT`, tasks before it may give this many times more.
pub(super) const FILTER_CAP_FACTOR: f64 = 8.0;
/// Bounds [`Fragment::value_counts`], which is searched linearly.
const VALUE_COUNTS_MAX: usize = 16;

/// Rows, as the work that would produce them. A copy does that work again, so a fragment is copied only when
/// it has none left to do: see `Planner::share`.
#[derive(Clone)]
pub(super) struct Fragment {
    /// The rows are those of all branches together. With no branch, there are surely none.
    pub branches: Vec<Branch>,
    pub vars: VarSet,
    pub certain: VarSet,
    pub location: Location,
    /// Exact straight after a stage, and an estimate otherwise.
    pub rows: f64,
    /// Whether columns have been dropped, so that merging equal rows may pay.
    pub may_repeat: bool,
    /// For some variables, the most distinct values that they are expected to have.
    pub value_counts: Vec<(Var, f64)>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Location {
    Unplaced,
    Shard(ShardIndex),
    /// Each row is on the shard that owns its value of `var`. If none is a hub, so are their incoming edges.
    Home {
        var: Var,
        hub_free: bool,
    },
    Hashed {
        vars: Vec<Var>,
        shards: Vec<ShardIndex>,
    },
    Scattered,
}

/// What the rest of the query needs from some rows.
#[derive(Debug, Clone, Default)]
pub(super) struct RequiredProperties {
    pub vars: VarSet,
    /// Whether it matters how often a row occurs.
    pub counted: bool,
    /// Set where any rows will do, as under a `LIMIT`: each task may stop after this many.
    pub cap: Option<u64>,
    /// Inside `EXISTS`: the variables of the row being tested, which act as constants.
    pub outer: VarSet,
    /// The first key of an `ORDER BY` with a small `LIMIT`. Once it is bound, most rows can be ruled out.
    pub ranked_by: Option<Var>,
    /// Set if the rows are those of one pattern, and are next sorted by the text of its object.
    pub sorted_by_object: bool,
}

impl RequiredProperties {
    pub fn and(&self, vars: &VarSet) -> Self {
        Self { vars: self.vars.union(vars), ..self.clone() }
    }

    /// The same, for rows of which only one in `factor` is expected to reach the `LIMIT`.
    pub fn with_cap_times(&self, factor: f64) -> Self {
        Self { cap: self.cap.map(|cap| (cap as f64 * factor.max(1.0)) as u64), ..self.clone() }
    }

    /// Each different combination of `vars`, with none left out.
    pub fn set_of(vars: VarSet) -> Self {
        Self { vars, ..Self::default() }
    }
}

impl Fragment {
    pub fn new(start: Start, vars: VarSet, location: Location, rows: f64) -> Self {
        let branch = Branch {
            start,
            ops: Vec::new(),
            builds: Vec::new(),
            width: vars.iter().count(),
            handled_rows: 0.0,
            steady_ops: 0,
            steady_rows: 0.0,
        };
        let (certain, value_counts) = (vars.clone(), Vec::new());
        Self { branches: vec![branch], certain, vars, location, rows, may_repeat: false, value_counts }
    }

    pub fn of(batch: Batch) -> Self {
        let (vars, rows) = (batch.columns.iter().map(|(var, _)| *var).collect(), batch.len as f64);
        let full = batch.columns.iter().filter(|(_, ids)| ids.iter().all(|id| id.is_bound()));
        let certain = full.map(|(var, _)| *var).collect();
        Self { certain, ..Self::new(Start::Unplaced(batch), vars, Location::Unplaced, rows) }
    }

    /// The one solution that binds nothing, which every join starts from.
    pub fn unit() -> Self {
        Self::of(Batch::blank(1))
    }

    pub fn empty() -> Self {
        Self { branches: Vec::new(), location: Location::Scattered, rows: 0.0, ..Self::unit() }
    }

    pub fn is_empty(&self) -> bool {
        self.branches.is_empty()
    }

    pub fn is_unit(&self) -> bool {
        matches!(&self.branches[..], [Branch { start: Start::Unplaced(batch), ops, .. }]
            if ops.is_empty() && *batch == Batch::blank(1))
    }

    pub fn is_long(&self) -> bool {
        self.branches.iter().any(|branch| branch.ops.len() > PIPELINE_OPS_MAX)
    }

    /// The rows of a `VALUES` travel with their task, in one message.
    pub fn check_fits_in_messages(&self) -> Result<()> {
        let is_too_large =
            |branch: &Branch| matches!(&branch.start, Start::Unplaced(rows) if !rows.is_decodable());
        if self.branches.iter().any(is_too_large) {
            return Err(Error::OverBudget("a VALUES has too many cells to be sent to a shard".into()));
        }
        Ok(())
    }

    pub fn has_work(&self) -> bool {
        self.branches.iter().any(|branch| !branch.ops.is_empty())
    }

    /// Whether a copy may be run on trial. It may not if that would use something up, or call an endpoint.
    pub fn can_run_twice(&self) -> bool {
        self.branches.iter().all(|branch| {
            let is_seen = |(_, source): &(ShardIndex, Source)| matches!(source, Source::Seen(_));
            !matches!(&branch.start, Start::Given(sources) if sources.iter().any(is_seen))
                && !branch.ops.iter().any(|op| matches!(op, Op::Call(_) | Op::StrictCall(_) | Op::Graph(_)))
        })
    }

    /// What a copy would do again, in rows handled. It is infinite if a copy could give other rows.
    pub fn cost_to_repeat(&self) -> f64 {
        let [branch] = &self.branches[..] else { return f64::INFINITY };
        let can_start_again = match &branch.start {
            Start::Given(sources) => sources.iter().all(|(_, source)| matches!(source, Source::Rows(_))),
            Start::Unplaced(_) | Start::Stored(_) => true,
        };
        if can_start_again && branch.ops.iter().all(Op::is_cheap_to_repeat) {
            branch.handled_rows + self.rows
        } else {
            f64::INFINITY
        }
    }

    pub fn union(fragments: impl IntoIterator<Item = Self>) -> Self {
        let join = |mut a: Self, b: Self| {
            a.branches.extend(b.branches);
            Self {
                branches: a.branches,
                vars: a.vars.union(&b.vars),
                certain: a.certain.intersection(&b.certain),
                location: if a.location == b.location { a.location } else { Location::Scattered },
                rows: a.rows + b.rows,
                may_repeat: true,
                value_counts: Vec::new(),
            }
        };
        fragments.into_iter().filter(|fragment| !fragment.is_empty()).reduce(join).unwrap_or_else(Self::empty)
    }

    /// Adds an operator. Call it after [`Fragment::binds`], so that the operator's output is counted in the width.
    pub fn then(mut self, op: Op) -> Self {
        // A reduction gives a column for each key, even one that no row binds.
        if let Op::Reduce(reduce) = &op {
            self.vars.extend(reduce.keys.iter().copied());
        }
        let (width, mut ops) = (self.vars.iter().count(), std::iter::repeat_n(op, self.branches.len()));
        for branch in &mut self.branches {
            let is_long = branch.ops.len() > PIPELINE_OPS_MAX;
            match (branch.ops.last_mut(), ops.next()) {
                (Some(Op::Filter(last)), Some(Op::Filter(more))) if is_long => {
                    *last = std::mem::replace(last, Expr::Error).and(more);
                }
                (_, op) => branch.ops.extend(op),
            }
            branch.width = branch.width.max(width);
            branch.handled_rows += self.rows + OPERATOR_ROWS;
            branch.note_rows(self.rows);
            branch.steady_ops += 1;
        }
        self
    }

    pub fn binds(mut self, vars: &VarSet, certain: &VarSet) -> Self {
        // A row was placed by the value that it had then.
        let placed_by = self.placed_by();
        if placed_by.iter().any(|&var| vars.contains(var) && !self.certain.contains(var)) {
            self.location = Location::Scattered;
        }
        (self.vars, self.certain) = (self.vars.union(vars), self.certain.union(certain));
        self.value_counts.retain(|(var, _)| !vars.contains(*var));
        self
    }

    /// Notes that `var` is expected to have no more than `count` distinct values.
    pub fn limit_values(&mut self, var: Var, count: f64) {
        if let Some((_, known)) = self.value_counts.iter_mut().find(|(known, _)| *known == var) {
            *known = known.min(count);
        } else if self.value_counts.len() < VALUE_COUNTS_MAX {
            self.value_counts.push((var, count));
        }
    }

    /// The most distinct combinations of `keys` that the rows are expected to have.
    pub fn groups(&self, keys: &VarSet) -> f64 {
        let count = |key| self.value_counts.iter().find(|(var, _)| *var == key).map(|(_, count)| *count);
        keys.iter().map(|key| count(key).unwrap_or(self.rows)).product::<f64>().min(self.rows)
    }

    fn placed_by(&self) -> &[Var] {
        match &self.location {
            Location::Home { var, .. } => std::slice::from_ref(var),
            Location::Hashed { vars, .. } => vars,
            _ => &[],
        }
    }

    /// Notes that only `vars` are left.
    pub fn narrowed(mut self, vars: &VarSet) -> Self {
        self.may_repeat |= !self.vars.is_subset(vars);
        if self.placed_by().iter().any(|&var| !vars.contains(var)) {
            self.location = Location::Scattered;
        }
        (self.vars, self.certain) = (self.vars.intersection(vars), self.certain.intersection(vars));
        self.value_counts.retain(|(var, _)| vars.contains(*var));
        self
    }

    pub fn project(self, required: &RequiredProperties) -> Self {
        if self.vars.is_subset(&required.vars) {
            return self;
        }
        let vars = self.vars.intersection(&required.vars).to_vec();
        self.then(Op::Project { vars, counted: required.counted }).narrowed(&required.vars)
    }

    /// Binds `var` or, where it is bound, keeps the rows that agree.
    pub fn assign(self, var: Var, value: Operand) -> Self {
        let is_certain = !matches!(value, Operand::Var(from) if !self.certain.contains(from));
        let certain = is_certain.then_some(var).into_iter().collect();
        self.binds(&VarSet::of(var), &certain).then(Op::Assign { var, value })
    }

    /// As [`Fragment::assign`], and `from` goes.
    pub fn rename(self, from: Var, to: Var) -> Self {
        let (location, may_repeat) = (self.location.clone(), self.may_repeat);
        let mut fragment = self.assign(to, Operand::Var(from));
        if let Location::Home { var, hub_free } = location
            && var == from
        {
            fragment.location = Location::Home { var: to, hub_free };
        }
        let vars = fragment.vars.difference(&VarSet::of(from));
        Self {
            may_repeat,
            ..fragment.project(&RequiredProperties { vars, counted: true, ..RequiredProperties::default() })
        }
    }

    /// Merges equal rows within each task, if there are likely to be any.
    pub fn combine(mut self, counted: bool) -> Self {
        if !self.may_repeat || self.location == Location::Unplaced {
            return self;
        }
        self.may_repeat = false;
        let (keys, fold) = (self.vars.to_vec(), if counted { Fold::Weights } else { Fold::Nothing });
        self.then(Op::Reduce(Reduce { keys, fold, complete: false, finishes: false }))
    }

    /// Merges all equal rows within each task, however far apart, if there are more rows than they can have values.
    pub fn merge_if_repeated(self, counted: bool) -> Self {
        let groups = self.groups(&self.vars);
        if !self.may_repeat || self.location == Location::Unplaced || groups > self.rows * REPEATED_SHARE_MAX
        {
            return self;
        }
        let (keys, fold) = (self.vars.to_vec(), if counted { Fold::Weights } else { Fold::Nothing });
        let merged = self.then(Op::Reduce(Reduce { keys, fold, complete: true, finishes: false }));
        Self { may_repeat: false, rows: groups, ..merged }
    }

    /// Makes the rows as few and as narrow as `required` allows, before they are stored or shipped.
    pub fn trim(self, required: &RequiredProperties) -> Self {
        let fragment = match required.cap {
            Some(cap) if self.has_work() => self.then(Op::Truncate(cap)),
            _ => self,
        };
        fragment.project(required).combine(required.counted)
    }

    /// Whether rows that agree on `keys` are sure to be on one shard.
    pub fn is_grouped_by(&self, keys: &VarSet) -> bool {
        match self.location {
            Location::Unplaced | Location::Shard(_) => true,
            Location::Scattered => false,
            _ => self.placed_by().iter().all(|&var| keys.contains(var)),
        }
    }

    /// Whether the last operator finds `var` among the objects that each shard owns, and so has the text of.
    pub fn ends_with_scan_of_object(&self, var: Var) -> bool {
        self.branches.iter().all(|branch| {
            matches!(branch.ops.last(), Some(Op::Match(scan)) if scan.order == Order::Pos && scan.places[1] == Place::Free(var))
        })
    }

    /// Whether it reads the text of the variable that its rows are placed by, which each shard has for itself.
    pub fn reads_text_at_home(&self) -> bool {
        let Location::Home { var, .. } = self.location else { return false };
        self.branches.iter().flat_map(|branch| &branch.ops).any(|op| match op {
            Op::Filter(expr) | Op::Extend { expr, .. } => expr.reads_text() && expr.columns().contains(&var),
            Op::SortKeys { keys, .. } | Op::SortKeysWithin { keys, .. } => {
                keys.first().is_some_and(|(key, _)| key.columns().contains(&var))
            }
            _ => false,
        })
    }

    /// Whether a filter on text is among the operators that have yet to run.
    pub fn will_filter_on_text(&self) -> bool {
        let reads_text = |op: &Op| matches!(op, Op::Filter(filter) if filter.reads_text());
        self.branches.iter().flat_map(|branch| &branch.ops).any(reads_text)
    }

    /// The route that takes rows with its keys to where its own are, if their values say where that is.
    pub fn route_by_keys(&self) -> Option<Route> {
        match &self.location {
            Location::Home { var, hub_free } => Some(Route::Home { var: *var, count_hubs: *hub_free }),
            Location::Hashed { vars, shards } => {
                Some(Route::Hash { vars: vars.clone(), shards: shards.clone() })
            }
            _ => None,
        }
    }

    /// The route after which all that is known of the rows' location holds again, wherever they have been.
    pub fn route_back(&self, near: ShardIndex) -> Route {
        self.route_by_keys().unwrap_or_else(|| match self.shards(near) {
            only if only.len() == 1 => Route::To(only.to_vec()),
            _ => Route::Stay,
        })
    }

    pub fn site(&self) -> Site {
        match self.location {
            Location::Unplaced => Site::Unplaced,
            Location::Shard(shard) => Site::Shard(shard),
            Location::Home { var, .. } => Site::Home(var),
            Location::Hashed { .. } | Location::Scattered => Site::Scattered,
        }
    }

    /// What the lists of its branches' sources take. They grow with the shards, unlike the rest of it.
    pub fn source_list_bytes(&self) -> usize {
        let bytes = |branch: &Branch| match &branch.start {
            Start::Given(sources) => size_of_val(&sources[..]),
            Start::Unplaced(_) | Start::Stored(_) => 0,
        };
        self.branches.iter().map(bytes).sum()
    }

    /// The shards that would run it. Unplaced rows count as being on `near`.
    pub fn shards(&self, near: ShardIndex) -> SmallVec<[ShardIndex; 8]> {
        let mut shards = SmallVec::new();
        for branch in &self.branches {
            match &branch.start {
                Start::Unplaced(_) => shards.push(near),
                Start::Given(sources) => shards.extend(sources.iter().map(|(shard, _)| *shard)),
                Start::Stored(relation) => shards.extend(relation.shards()),
            }
        }
        shards.sort_unstable();
        shards.dedup();
        shards
    }
}

//! Pushes `OPTIONAL`, `EXISTS` and `MINUS` down among the joins of the group that they follow.
//!
//! In `?c :targets ?p . ?paper :mentions ?c FILTER NOT EXISTS { ?c a :Withdrawn }`, the rows pass through the shard of
//! `?c` on their way to the papers. Testing them there saves the stage that would bring them back, and there are ten
//! times fewer. Which shards the rows visit is known only as the joins are ordered, so this is decided at run time.

use hexad_model::Result;
use hexad_plan::{Kind, Plan, Var, VarSet, order};
use hexad_sparql::Expr;

use super::chain::{input_want, read_by_operator};
use super::star::Star;
use super::{Fragment, Location, Planner, RequiredProperties};

/// Each step of the group looks at every operator that waits, so only the first few of a long run may move.
pub(super) const OPERATORS_MAX: usize = 16;

/// The operators that follow a group and have not been applied yet.
pub(super) struct Pushdown<'a> {
    /// In the order in which the query has them.
    waiting: Vec<Waiting<'a>>,
    /// What is needed once they have all been applied.
    above: RequiredProperties,
}

struct Waiting<'a> {
    plan: &'a Plan,
    /// The variables that it has in common with anything that it would overtake. Once those are bound in every row,
    /// their values cannot change, and it gives the same solutions wherever it is applied.
    shared: VarSet,
}

/// What to apply besides the filters that need no exchange.
#[derive(Clone, Copy)]
pub(super) struct Reach {
    /// `OPTIONAL`s that need none.
    pub optionals: bool,
    /// Filters that need one, but whose results come back to where the rows are.
    pub exchanges: bool,
}

impl Waiting<'_> {
    /// Whether it removes rows by trying plain triples on their value of `var` alone.
    fn filters_by(&self, var: Var) -> bool {
        let is_plain =
            |pattern: &Plan| matches!(&pattern.kind, Kind::Group(group) if group.members.is_empty());
        !matches!(self.plan.kind, Kind::Optional { .. })
            && self.shared == VarSet::of(var)
            && tried_pattern(self.plan).is_some_and(is_plain)
    }
}

impl<'a> Pushdown<'a> {
    /// For a group that nothing follows.
    pub fn none(required: &RequiredProperties) -> Self {
        Self { waiting: Vec::new(), above: required.clone() }
    }

    /// `operators` follow a group, in order, and none is volatile. `below` is all that the group and its input mention.
    pub fn new(
        operators: impl Iterator<Item = &'a Plan>,
        mut below: VarSet,
        above: RequiredProperties,
    ) -> Self {
        let waiting = operators.map(|plan| {
            let read = read_by_operator(plan);
            let shared = read.intersection(&below);
            below = below.union(&read);
            Waiting { plan, shared }
        });
        Self { waiting: waiting.collect(), above }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Whether some operator could remove rows once they are on the shard of `var`.
    pub fn filters_by(&self, var: Var) -> bool {
        self.waiting.iter().any(|waiting| waiting.filters_by(var))
    }

    /// What the rows must keep for the operators that still wait, and for all that comes after them.
    pub fn required(&self) -> RequiredProperties {
        self.waiting.iter().rev().fold(self.above.clone(), |required, it| input_want(it.plan, &required))
    }
}

/// The one pattern that the operator tries for each row, if it has just one.
fn tried_pattern(plan: &Plan) -> Option<&Plan> {
    match &plan.kind {
        Kind::Optional { right, condition, .. } if condition.iter().all(|it| it.tests.is_empty()) => {
            Some(right)
        }
        Kind::Minus { right, .. } => Some(right),
        Kind::Filter { formula, .. } if let [(_, pattern)] = &formula.tests[..] => Some(pattern),
        _ => None,
    }
}

fn is_optional_on_text(plan: &Plan) -> bool {
    let Kind::Optional { right, condition, .. } = &plan.kind else { return false };
    condition.iter().any(|it| it.expr.reads_text())
        || matches!(&right.kind, Kind::Group(group) if group.filters.iter().any(Expr::reads_text))
}

impl Planner<'_> {
    /// Applies each waiting operator that is within `reach` of these rows. The rows keep the variables in `kept`,
    /// besides what `pushdown` needs.
    pub(super) async fn apply_in_place(
        &mut self,
        mut fragment: Fragment,
        pushdown: &mut Pushdown<'_>,
        kept: &VarSet,
        reach: Reach,
    ) -> Result<Fragment> {
        loop {
            let candidates = pushdown.waiting.iter().enumerate().filter_map(|(position, waiting)| {
                let pattern =
                    tried_pattern(waiting.plan).filter(|_| waiting.shared.is_subset(&fragment.certain))?;
                let is_optional = matches!(waiting.plan.kind, Kind::Optional { .. });
                let is_local =
                    Star::around(&fragment, pattern).is_some_and(|star| self.is_at_centre(&fragment, &star));
                let is_home = match fragment.location {
                    Location::Home { var, .. } => waiting.filters_by(var),
                    _ => false,
                };
                let is_wanted = if is_optional {
                    is_local && reach.optionals
                } else {
                    is_local || is_home && reach.exchanges
                };
                // Filters go first, so that an `OPTIONAL` is tried for fewer rows, and of those the cheap ones.
                // An `OPTIONAL` that reads text goes last, so that it can fetch the others' text too.
                is_wanted.then(|| (is_optional, !is_local, is_optional_on_text(waiting.plan), position))
            });
            let Some((.., position)) = candidates.min() else { return Ok(fragment) };
            fragment = self.apply_waiting(fragment, pushdown, position, kept).await?;
        }
    }

    /// Applies the operators that the group has left, beginning each time with those that need no exchange.
    pub(super) async fn apply_rest(
        &mut self,
        mut fragment: Fragment,
        mut pushdown: Pushdown<'_>,
    ) -> Result<Fragment> {
        let none = VarSet::default();
        loop {
            fragment = self
                .apply_in_place(fragment, &mut pushdown, &none, Reach { optionals: true, exchanges: false })
                .await?;
            if pushdown.waiting.is_empty() {
                return Ok(fragment);
            }
            fragment = self.apply_waiting(fragment, &mut pushdown, 0, &none).await?;
        }
    }

    async fn apply_waiting(
        &mut self,
        fragment: Fragment,
        pushdown: &mut Pushdown<'_>,
        position: usize,
        kept: &VarSet,
    ) -> Result<Fragment> {
        let plan = pushdown.waiting.remove(position).plan;
        let required = pushdown.required().and(kept);
        self.apply_operator(fragment, plan, &required, &input_want(plan, &required)).await
    }

    /// The keys that pass a `FILTER EXISTS`, if its pattern is so much smaller than the group that the group had better
    /// start from them. That filter then waits no longer. Otherwise, the unit fragment.
    pub(super) async fn start_from_exists(
        &mut self,
        plan: &Plan,
        pushdown: &mut Pushdown<'_>,
    ) -> Result<Fragment> {
        let is_semijoin = |it: &Waiting<'_>| {
            matches!(&it.plan.kind, Kind::Filter { formula, .. } if matches!(formula.expr, Expr::Exists(_)))
                && !it.shared.is_empty()
                && it.shared.is_subset(&plan.certain)
        };
        if let Kind::Group(group) = &plan.kind
            && let Some(position) = pushdown.waiting.iter().position(is_semijoin)
            && !plan.may_vary()
            && let Some(pattern) = tried_pattern(pushdown.waiting[position].plan)
        {
            let members: Vec<&Plan> = group.members.iter().collect();
            let atoms = self.atoms(group, &members, None, false).await?;
            let rows = order::steps(&atoms, self.dispatcher.spread()).last().map_or(1.0, |step| step.rows);
            if self.is_cheaper_alone(pattern, rows).await? {
                let keys = pushdown.waiting.remove(position).shared;
                let found =
                    self.join(Fragment::unit(), pattern, &RequiredProperties::set_of(keys.clone())).await?;
                return self.distinct(found, &keys).await;
            }
        }
        Ok(Fragment::unit())
    }
}

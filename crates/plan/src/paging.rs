//! One order for the pages of a query.
//!
//! SPARQL lets `LIMIT` and `OFFSET` cut any order that `ORDER BY` allows. Here rows arrive from the shards in another
//! order each time, so pages would overlap and leave rows out. A sliced query therefore sorts by its columns after its own
//! keys. Rows that still tie look the same, so it does not matter which of them a page gets.
//!
//! Without keys of its own it sorts by a subject first, its [lead](Select::lead), so an early page needs only the first subjects.
//!
//! What the query itself leaves to chance stays so: `ORDER BY RAND()`, or an endpoint that answers differently.

use hexad_sparql::{AggregateKind, Expr, Function};
use serde::{Deserialize, Serialize};

use crate::{Aggregate, Kind, Plan, Select, Slot, Triple, Var, VarSet};

/// What may decide all that SPARQL leaves open: the order of rows, those that a slice takes, `SAMPLE` and `GROUP_CONCAT`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum RowOrder {
    /// Whatever is quickest, as long as pages fit together.
    #[default]
    Any,
    /// Only the terms of the solutions. Ids, hubs and the ends of batches depend on all that is stored, and so would tell a
    /// client of graphs that it may not read.
    ByTerms,
}

/// The variables that order the rows whose sort keys are equal.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct TieBreakers {
    /// Their values come from the indexes, and have the same ids on every replica. They go first, as they need no text.
    pub by_id: Vec<Var>,
    /// Their values may have temporary ids, which are given out in the order of arrival.
    pub by_term: Vec<Var>,
    /// Their values may be others in the next run, so they go last.
    pub by_volatile_term: Vec<Var>,
}

impl TieBreakers {
    pub fn is_empty(&self) -> bool {
        self.vars().next().is_none()
    }

    pub fn vars(&self) -> impl Iterator<Item = Var> + '_ {
        self.by_id.iter().chain(&self.by_term).chain(&self.by_volatile_term).copied()
    }
}

/// Makes a page of which only some variables are `read` cost what a `SELECT` of those would.
pub(crate) fn narrow_page(select: &mut Select, read: &VarSet) {
    let ties = &select.tie_breakers;
    if select.distinct || !ties.by_volatile_term.is_empty() || !ties.vars().any(|var| read.contains(var)) {
        return;
    }
    select.needless_ties = ties.by_id.iter().copied().filter(|&var| !read.contains(var)).collect();
    select.columns.retain(|&var| !select.needless_ties.contains(var));
}

/// `BNODE` gives other labels in each run, and SPARQL leaves the order of blank nodes open. So where each row has a node
/// of its own, they all tie. Rows that share a node must stay together, which only its label can do.
pub(crate) fn ignore_new_labels(Select { input, order, .. }: &mut Select) {
    for key in order.iter_mut().filter(|key| is_new_in_each_row(&key.formula.expr, input)) {
        key.formula.expr = Expr::Call(Function::IsBlank, vec![key.formula.expr.clone()]);
    }
}

/// Whether `expr` is, in each row of `plan`, either unbound or a new blank node that no other row has.
fn is_new_in_each_row(expr: &Expr, plan: &Plan) -> bool {
    let &Expr::Column(wanted) = expr else { return matches!(expr, Expr::Call(Function::BNode, _)) };
    if !plan.vars.contains(wanted) {
        return false;
    }
    match &plan.kind {
        Kind::Extend { input, var, formula } if *var == wanted => is_new_in_each_row(&formula.expr, input),
        Kind::Extend { input, .. } | Kind::Filter { input, .. } | Kind::Minus { left: input, .. } => {
            is_new_in_each_row(expr, input)
        }
        Kind::Select(select) => is_new_in_each_row(expr, &select.input),
        Kind::Group(group) => {
            group.triples.is_empty() && matches!(&group.members[..], [only] if is_new_in_each_row(expr, only))
        }
        Kind::Union(branches) => {
            branches.iter().all(|branch| !branch.vars.contains(wanted) || is_new_in_each_row(expr, branch))
        }
        _ => false,
    }
}

/// Where a plan's variables get their values, other than from the indexes.
#[derive(Default)]
pub(crate) struct Origins {
    order: RowOrder,
    bound: VarSet,
    computed: VarSet,
    /// Those of the computed ones that may have another value in the next run.
    volatile: VarSet,
}

impl Origins {
    pub fn of(plan: &Plan, order: RowOrder) -> Self {
        let mut origins = Self { order, bound: plan.vars.clone(), ..Self::default() };
        origins.visit(plan);
        origins
    }

    /// Orders the rows that differ in `columns`.
    pub fn tie_breakers(&self, columns: &[Var]) -> TieBreakers {
        let bound = columns.iter().filter(|&&var| self.bound.contains(var));
        let (computed, by_id): (Vec<Var>, _) = bound.partition(|&&var| self.is_computed(&Expr::Column(var)));
        let (by_volatile_term, by_term) = computed.iter().partition(|&&var| self.volatile.contains(var));
        TieBreakers { by_id, by_term, by_volatile_term }
    }

    /// Puts a subject before the other tie-breakers, if one is in every solution.
    pub fn choose_lead(&self, select: &mut Select) {
        let Select { input, tie_breakers: ties, columns, distinct, .. } = select;
        let suits = |var: &Var| {
            !self.computed.contains(*var)
                && (!*distinct || columns.contains(var))
                && input.subject_patterns(*var).is_some()
        };
        let Some(lead) = input.certain.iter().filter(|_| !ties.is_empty()).find(suits) else { return };
        match self.order {
            // The planner puts it first, if the cluster's format allows.
            RowOrder::Any => {}
            // Each list gives one hash, and the lead needs its own.
            RowOrder::ByTerms if ties.by_volatile_term.is_empty() => {
                ties.by_volatile_term = std::mem::replace(&mut ties.by_term, vec![lead]);
                ties.by_volatile_term.retain(|&var| var != lead);
            }
            RowOrder::ByTerms => return,
        }
        select.lead = Some(lead);
    }

    /// The variables by which a row with these `columns` is known again in the next run. If a column is volatile, that
    /// takes the ones that are not projected too, such as the key of a group.
    pub fn identifying(&self, columns: &[Var]) -> Vec<Var> {
        let projected: VarSet = columns.iter().copied().collect();
        if !projected.overlaps(&self.volatile) {
            return columns.to_vec();
        }
        [columns, &self.bound.difference(&projected).difference(&self.volatile).to_vec()].concat()
    }

    /// A page may be ordered or filtered by a `SAMPLE` or a `GROUP_CONCAT`, so those must not depend on how rows arrive.
    /// Gives the order in which to concatenate.
    pub fn make_repeatable(&self, aggregates: &mut [Aggregate]) -> TieBreakers {
        let mut concatenated = VarSet::default();
        for Aggregate { kind, argument, .. } in aggregates {
            match (&kind, argument) {
                (AggregateKind::Sample, Some(argument)) if self.is_computed(argument) => {
                    *kind = AggregateKind::LeastSample
                }
                (AggregateKind::GroupConcat { .. }, Some(argument)) => {
                    concatenated.extend(argument.columns())
                }
                _ => {}
            }
        }
        self.tie_breakers(&concatenated.to_vec())
    }

    fn is_computed(&self, expr: &Expr) -> bool {
        self.order == RowOrder::ByTerms || !matches!(expr, Expr::Column(var) if !self.computed.contains(*var))
    }

    fn is_volatile(&self, expr: &Expr) -> bool {
        !expr.is_deterministic()
            || expr.count(|part| matches!(part, Expr::Call(Function::Now, _))) > 0
            || expr.columns().into_iter().any(|var| self.volatile.contains(var))
    }

    fn visit(&mut self, plan: &Plan) {
        match &plan.kind {
            Kind::Group(group) => group.members.iter().for_each(|member| self.visit(member)),
            Kind::Union(branches) => branches.iter().for_each(|branch| self.visit(branch)),
            Kind::Optional { left, right, .. } => [left, right].into_iter().for_each(|side| self.visit(side)),
            Kind::Minus { left: input, .. } | Kind::Filter { input, .. } => self.visit(input),
            Kind::Values { .. } | Kind::Service(_) | Kind::Construct { .. } => {
                self.computed.extend(plan.vars.iter());
            }
            // In no steps, a path leads from a constant to itself even if the store has never seen it.
            Kind::Closure(_) => self.computed.extend(plan.zero_step_ends().iter()),
            // And `FROM NAMED` may name a graph that it has never seen.
            Kind::EachGraph { name, inner } => {
                self.visit(inner);
                self.computed.extend(name.var());
            }
            Kind::Select(select) => {
                self.visit(&select.input);
                self.volatile.extend(select.rank);
            }
            Kind::Extend { input, var, formula } => {
                self.visit(input);
                self.computed.extend(self.is_computed(&formula.expr).then_some(*var));
                self.volatile
                    .extend((formula.is_volatile() || self.is_volatile(&formula.expr)).then_some(*var));
            }
            Kind::Aggregate { input, aggregates, .. } => {
                self.visit(input);
                for aggregate in aggregates {
                    let is_volatile = aggregate.argument.iter().any(|it| self.is_volatile(it));
                    self.computed.insert(aggregate.var);
                    self.volatile.extend(is_volatile.then_some(aggregate.var));
                }
            }
        }
    }
}

impl Plan {
    /// Triple patterns whose subjects include every value that its solutions have for `var`.
    pub fn subject_patterns(&self, var: Var) -> Option<Vec<&Triple>> {
        match &self.kind {
            Kind::Group(group) => {
                let own = group.triples.iter().filter(|triple| triple.subject == Slot::Var(var));
                let narrowest = own.min_by_key(|triple| triple.vars().count()).map(|triple| vec![triple]);
                narrowest.or_else(|| group.members.iter().find_map(|member| member.subject_patterns(var)))
            }
            Kind::Union(branches) => {
                Some(branches.iter().map(|it| it.subject_patterns(var)).collect::<Option<Vec<_>>>()?.concat())
            }
            _ => self.row_input()?.subject_patterns(var),
        }
    }

    /// Whether it only matches patterns, so that no solution can make it fail.
    pub fn only_matches(&self) -> bool {
        match &self.kind {
            Kind::Group(group) => group.filters.is_empty() && group.members.iter().all(Self::only_matches),
            Kind::Values { .. } | Kind::Closure(_) => true,
            Kind::Union(branches) => branches.iter().all(Self::only_matches),
            Kind::Optional { left, right, condition: None } | Kind::Minus { left, right } => {
                left.only_matches() && right.only_matches()
            }
            Kind::Select(select) => select.order.is_empty() && select.input.only_matches(),
            Kind::EachGraph { inner: input, .. } | Kind::Construct { input, .. } => input.only_matches(),
            Kind::Service(_)
            | Kind::Optional { .. }
            | Kind::Filter { .. }
            | Kind::Extend { .. }
            | Kind::Aggregate { .. } => false,
        }
    }

    /// Whether its work is all but done once its first solution is known, so that a `LIMIT` has nothing to save.
    pub(crate) fn is_blocking(&self) -> bool {
        match &self.kind {
            Kind::Aggregate { .. } | Kind::Values { .. } | Kind::Select(_) | Kind::Service(_) => true,
            Kind::Filter { input, .. } | Kind::Extend { input, .. } => input.is_blocking(),
            Kind::Group(group) => {
                group.triples.is_empty() && matches!(&group.members[..], [only] if only.is_blocking())
            }
            Kind::Union(branches) => branches.iter().all(Self::is_blocking),
            _ => false,
        }
    }
}

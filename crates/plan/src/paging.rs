//! One order for the pages of a query.
//!
//! SPARQL lets `LIMIT` and `OFFSET` cut any order that `ORDER BY` allows. Here rows arrive from the shards in another
//! order each time, so pages would overlap and leave rows out. A sliced query therefore sorts by its columns after its own
//! keys. Rows that still tie look the same, so it does not matter which of them a page gets.
//!
//! A `LIMIT` alone is the page at `OFFSET 0`. Without keys of its own, a page sorts first by variables whose values can be
//! [listed](crate::sources), so that an early one needs only the first of those values.
//!
//! A sort key that differs between runs gives no such order, so an `OFFSET` under it is refused. What else the query leaves to
//! chance stays so: a filter on `RAND()`, or an endpoint that answers differently.

use hexad_model::{Error, Result};
use hexad_sparql::{AggregateKind, Expr, Function};
use serde::{Deserialize, Serialize};

use crate::{Aggregate, Kind, Plan, Select, SortKey, Var, VarSet};

/// What may decide all that SPARQL leaves open: the order of rows, those that a slice takes, `SAMPLE` and `GROUP_CONCAT`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum RowOrder {
    /// As [`RowOrder::Paged`], but a `LIMIT` without an `OFFSET` takes any rows.
    Any,
    /// Whatever is quickest, as long as pages fit together.
    #[default]
    Paged,
    /// Only the terms of the solutions. Ids, hubs and the ends of batches depend on all that is stored, and so would tell a
    /// client of graphs that it may not read.
    ByTerms,
}

/// The variables that order the rows whose sort keys are equal.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    let needless: VarSet = ties.by_id.iter().copied().filter(|&var| !read.contains(var)).collect();
    select.columns.retain(|&var| !needless.contains(var));
    for ties in select.tie_breakers_since_17.iter_mut().chain([&mut select.tie_breakers]) {
        ties.by_id.retain(|&var| !needless.contains(var) || select.lead == Some(var));
    }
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
    /// Those that may put rows in another order in the next run. `NOW()` does not, since it is the same in all rows.
    random: VarSet,
    /// Those that a `BIND` or an alias reads.
    operands: VarSet,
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

    /// Puts a subject before the other tie-breakers, if one is in every solution. This is the order of format 16.
    pub fn choose_lead(&self, select: &mut Select) {
        let suits = |&var: &Var| !self.computed.contains(var) && select.input.has_subject(var);
        let lead = possible_leads(select).find(suits);
        select.lead = lead.filter(|&lead| self.put_first(lead, &mut select.tie_breakers));
    }

    /// Gives false if `lead` cannot go first.
    fn put_first(&self, lead: Var, ties: &mut TieBreakers) -> bool {
        if self.order != RowOrder::ByTerms {
            ties.by_id.retain(|&var| var != lead);
            ties.by_id.insert(0, lead);
        } else if ties.by_volatile_term.is_empty() {
            // Each list gives one hash, and the lead needs its own.
            ties.by_volatile_term = std::mem::replace(&mut ties.by_term, vec![lead]);
            ties.by_volatile_term.retain(|&var| var != lead);
        } else {
            return false;
        }
        true
    }

    /// The order of format 17, if it is another. All the variables whose values can be listed go first, and so do those from which
    /// a column is computed. The rows of a closure or of a product thus come origin by origin.
    pub fn listed_order(&self, select: &Select) -> Option<TieBreakers> {
        let (input, mut ties) = (&select.input, select.tie_breakers.clone());
        let is_listed = |&var: &Var| input.takes_from_indexes(input.original_of(var));
        if self.order == RowOrder::ByTerms {
            let lead = possible_leads(select).filter(|_| select.lead.is_none()).find(is_listed)?;
            return self.put_first(lead, &mut ties).then_some(ties);
        }
        let has_listed = ties.vars().any(|var| is_listed(&var));
        let lead = (select.lead.or_else(|| possible_leads(select).find(|&var| input.has_subject(var))))
            .or_else(|| possible_leads(select).filter(|_| !has_listed).find(is_listed));
        let is_stored = |&var: &Var| {
            !self.volatile.contains(var)
                && (!self.computed.contains(var) || input.binds_only_stored(input.original_of(var)))
        };
        let needs_operands = !select.distinct && !ties.vars().all(|var| is_listed(&var));
        let operands = self.operands.intersection(&self.bound);
        let operands = operands.iter().filter(|_| needs_operands);
        let mut taken = VarSet::default();
        let stored = (lead.into_iter().chain(ties.vars()).chain(operands).filter(is_stored)).filter(|&var| {
            let is_new = !taken.contains(var);
            taken.insert(var);
            is_new
        });
        let (listed, others): (Vec<Var>, Vec<Var>) = stored.partition(is_listed);
        ties.by_id = [listed, others].concat();
        ties.by_term.retain(|&var| !taken.contains(var));
        (ties != select.tie_breakers).then_some(ties)
    }

    /// Fails if `select` skips rows in an order that differs between runs. Call it after [`ignore_new_labels`].
    pub fn check_offset(&self, select: &Select) -> Result<()> {
        if select.offset == 0 || !self.has_random_order(select) {
            return Ok(());
        }
        Err(Error::Invalid(
            "this ORDER BY depends on RAND(), UUID(), STRUUID() or BNODE(), which give other values in each run, so the pages \
             of an OFFSET would repeat some rows and miss others. Order by values from the data, or leave out the OFFSET. \
             For a shuffle that can be paged, write ORDER BY MD5(CONCAT(\"any seed\", STR(?s)))"
                .into(),
        ))
    }

    fn has_random_order(&self, select: &Select) -> bool {
        select.order.iter().any(|SortKey { formula, .. }| match &formula.expr {
            Expr::Call(Function::IsBlank, node) if is_new_in_each_row(&node[0], &select.input) => false,
            _ => formula.is_volatile() || formula.mentions().overlaps(&self.random),
        })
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
            Kind::Values { only_chooses: true, .. } => {}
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
                self.random.extend(select.rank.filter(|_| self.has_random_order(select)));
            }
            Kind::Extend { input, var, formula } => {
                self.visit(input);
                let read = formula.mentions();
                self.random.extend((formula.is_volatile() || read.overlaps(&self.random)).then_some(*var));
                self.operands.extend(read.iter());
                self.computed.extend(self.is_computed(&formula.expr).then_some(*var));
                self.volatile
                    .extend((formula.is_volatile() || self.is_volatile(&formula.expr)).then_some(*var));
            }
            Kind::Aggregate { input, aggregates, order, .. } => {
                self.visit(input);
                for aggregate in aggregates {
                    let is_volatile = aggregate.argument.iter().any(|it| self.is_volatile(it));
                    let arguments = aggregate.argument.iter().flat_map(Expr::columns);
                    let read = match aggregate.kind {
                        AggregateKind::Count if aggregate.distinct.is_none() => VarSet::default(),
                        AggregateKind::GroupConcat { .. } => {
                            arguments.chain(order.ranks.iter().copied()).collect()
                        }
                        _ => arguments.collect(),
                    };
                    self.random.extend(read.overlaps(&self.random).then_some(aggregate.var));
                    self.computed.insert(aggregate.var);
                    self.volatile.extend(is_volatile.then_some(aggregate.var));
                }
            }
        }
    }
}

/// The variables that may go before the tie-breakers of `select`.
fn possible_leads(select: &Select) -> impl Iterator<Item = Var> + '_ {
    let may_lead = |var: &Var| select.is_sorted() && (!select.distinct || select.columns.contains(var));
    select.input.certain.iter().filter(may_lead)
}

impl Plan {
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
}

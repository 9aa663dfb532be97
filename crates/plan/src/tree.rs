//! The logical plan: [SPARQL's algebra](https://www.w3.org/TR/sparql11-query/#sparqlAlgebra) over numbered
//! variables, with joins flattened and projections of subqueries replaced by renaming.

use std::sync::Arc;

use hexad_model::Term;
use hexad_sparql::{AggregateKind, Expr};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{TieBreakers, Var, VarSet};

/// A whole query. Every query form is a `SELECT`: `ASK` has no columns, `CONSTRUCT` and `DESCRIBE` have three.
#[derive(Debug)]
pub struct Program {
    pub select: Arc<Select>,
    /// What [`Slot::Const`] points into. Lowering may ask whether a subject or an object equals another constant, but
    /// nothing else about it, because a [`Prepared`](crate::Prepared) query is given others.
    pub constants: Vec<Term>,
    pub constant_numbers: FxHashMap<Term, usize>,
    /// For each variable; empty for those that the planner made up.
    pub names: Arc<[String]>,
    pub dataset: Dataset,
    pub base_iri: Option<String>,
    /// The query's length with every term written in full, which is about what one copy of its operators takes.
    pub text_bytes: usize,
    pub has_service: bool,
    /// Whether it searches in a way that needs format 17.
    pub has_phrases: bool,
}

/// `FROM` and `FROM NAMED`, as constants. `None` means the store's own.
#[derive(Debug, Clone, Default)]
pub struct Dataset {
    pub default: Option<Vec<usize>>,
    pub named: Option<Vec<usize>>,
    /// What [`Graph::Axioms`] stands for.
    pub axioms: Option<hexad_model::AllowedGraphs>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Slot {
    Var(Var),
    Const(usize),
}

impl Slot {
    pub fn var(self) -> Option<Var> {
        match self {
            Self::Var(var) => Some(var),
            Self::Const(_) => None,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Graph {
    Default,
    Named(Slot),
    /// The graph that the innermost [`Kind::EachGraph`] is at.
    Current,
    /// The union of the graphs that a request with `infer` takes its axioms from.
    Axioms,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Triple {
    pub subject: Slot,
    pub predicate: Slot,
    pub object: Slot,
    pub graph: Graph,
}

impl Triple {
    pub fn vars(&self) -> impl Iterator<Item = Var> + use<> {
        let graph = if let Graph::Named(slot) = self.graph { slot.var() } else { None };
        [self.subject.var(), self.predicate.var(), self.object.var(), graph].into_iter().flatten()
    }
}

#[derive(Debug, Clone)]
pub struct Plan {
    pub kind: Kind,
    /// Bound in some solutions, at least.
    pub vars: VarSet,
    /// Bound in every solution.
    pub certain: VarSet,
    /// Bound or read anywhere inside.
    pub mentions: VarSet,
    /// The longest chain of plans inside it, which is how deep a walk over it recurses.
    pub depth: usize,
    /// The same, if a run of operators that have a [`Plan::row_input`] counts as one. The engine walks such a run
    /// in a loop.
    pub nesting: usize,
}

#[derive(Debug, Clone)]
pub enum Kind {
    Group(Group),
    /// Rows of constants; `None` is `UNDEF`.
    Values {
        vars: Vec<Var>,
        rows: Vec<Vec<Option<usize>>>,
        /// Whether it only chooses among the objects of a triple pattern, and so leaves the order of pages as it is.
        only_chooses: bool,
    },
    Closure(Box<Closure>),
    Service(Box<Service>),
    Union(Vec<Plan>),
    Optional {
        left: Box<Plan>,
        right: Box<Plan>,
        condition: Option<Formula>,
    },
    Minus {
        left: Box<Plan>,
        right: Box<Plan>,
    },
    Filter {
        input: Box<Plan>,
        formula: Formula,
    },
    Extend {
        input: Box<Plan>,
        var: Var,
        formula: Formula,
    },
    Aggregate {
        input: Box<Plan>,
        keys: Vec<Var>,
        aggregates: Vec<Aggregate>,
        order: ConcatOrder,
    },
    /// A subquery with `DISTINCT`, `LIMIT` or `OFFSET`, or whose order is needed.
    Select(Box<Select>),
    /// `inner`, once for each named graph that fits `name`.
    EachGraph {
        name: Slot,
        inner: Box<Plan>,
    },
    Construct {
        input: Box<Plan>,
        template: Template,
    },
}

/// The join of triple patterns and other plans, in any order.
#[derive(Debug, Clone, Default)]
pub struct Group {
    pub triples: Vec<Triple>,
    pub members: Vec<Plan>,
    /// They read only variables that the group is certain to bind, so each may run as soon as those are.
    pub filters: Vec<Expr>,
}

/// A path with `*`, `+` or `?`.
#[derive(Debug, Clone)]
pub struct Closure {
    pub subject: Slot,
    pub object: Slot,
    pub graph: Graph,
    /// One step, between the variables `from` and `to`.
    pub step: Plan,
    pub from: Var,
    pub to: Var,
    pub zero_steps: bool,
    pub many_steps: bool,
    /// A path of no steps between two variables exists only for nodes of the graph. This is set where
    /// something else in the query already ensures that.
    pub ends_are_nodes: bool,
    /// The values of this variable in this plan are nodes of the graph too, as a class is that is only inferred.
    pub further_nodes: Option<(Var, Plan)>,
}

impl Closure {
    pub fn parts(&self) -> impl Iterator<Item = &Plan> {
        [&self.step].into_iter().chain(self.further_nodes.iter().map(|(_, plan)| plan))
    }
}

/// A pattern that another endpoint evaluates.
#[derive(Debug, Clone)]
pub struct Service {
    pub endpoint: Slot,
    pub remote: Remote,
    /// The variables whose values may be sent along. The others are joined here.
    pub sent: VarSet,
    /// Whether the values of only one of those may be.
    pub sends_one: bool,
    /// There are no statistics on an endpoint, so the query's author decides: one that is written first in its
    /// group is called first. Any other is called last, with the bindings of all the rest.
    pub leads: bool,
    /// Inside `EXISTS`: the variables for which joining the endpoint's solutions with a value is not the same as
    /// putting that value in the pattern, such as one that only a filter reads. Only the join can be asked for.
    pub substituted_only: VarSet,
    /// Inside `EXISTS`: the variables for which the join gives the right solutions, but may repeat them. A `DISTINCT` at
    /// the endpoint tells apart a solution that leaves such a variable unbound from one that has the row's value.
    pub miscounted_by_join: VarSet,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Remote {
    /// As SPARQL.
    pub pattern: String,
    pub columns: Vec<RemoteColumn>,
    pub is_silent: bool,
    /// Whether the rows' values are sent along. The rows have only the variables that are [`Service::sent`].
    pub takes_values: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RemoteColumn {
    pub name: String,
    pub var: Var,
    /// Whether every solution is known to bind it.
    pub is_certain: bool,
}

/// An expression, with the `EXISTS` patterns whose outcomes it reads from variables.
#[derive(Debug, Clone)]
pub struct Formula {
    pub expr: Expr,
    pub tests: Vec<(Var, Plan)>,
    /// Rows that agree on a test's variables share one evaluation of it, which is wrong if it calls a volatile
    /// function such as `RAND()`. Each row then gets a value of its own in this variable, and the test reads it.
    pub row_tag: Option<Var>,
    /// For a volatile formula inside `EXISTS`: the `row_tag` of the row that is being tested.
    pub outer_tag: Option<Var>,
}

impl Formula {
    /// A formula without `EXISTS`.
    pub fn of(expr: Expr) -> Self {
        Self { expr, tests: Vec::new(), row_tag: None, outer_tag: None }
    }

    /// Whether equal rows may get different values, so that it must be evaluated exactly once for each.
    pub fn is_volatile(&self) -> bool {
        self.row_tag.is_some() || !self.expr.is_deterministic()
    }

    /// The [`Plan::open_endpoints`] of its `EXISTS` patterns.
    fn open_endpoints(&self) -> VarSet {
        self.tests.iter().fold(VarSet::default(), |open, (_, pattern)| open.union(&pattern.open_endpoints()))
    }

    /// The variables of a row that it may read.
    pub fn mentions(&self) -> VarSet {
        let mut vars: VarSet = self.expr.columns().into_iter().collect();
        for (outcome, pattern) in &self.tests {
            vars = vars.union(&pattern.mentions);
            vars.remove(*outcome);
        }
        self.row_tag.into_iter().for_each(|tag| vars.remove(tag));
        vars.extend(self.outer_tag);
        vars
    }
}

#[derive(Debug, Clone)]
pub struct Aggregate {
    pub var: Var,
    pub kind: AggregateKind,
    /// `None` for `COUNT(*)`.
    pub argument: Option<Expr>,
    /// With `DISTINCT`: the variables whose combinations count once.
    pub distinct: Option<Vec<Var>>,
}

/// The order in which `GROUP_CONCAT` takes the rows of a group.
#[derive(Debug, Clone)]
pub struct ConcatOrder {
    /// The [`Select::rank`]s of the ordered subqueries in its input.
    pub ranks: Vec<Var>,
    pub tie_breakers: TieBreakers,
}

impl ConcatOrder {
    pub fn vars(&self) -> VarSet {
        self.ranks.iter().copied().chain(self.tie_breakers.vars()).collect()
    }
}

#[derive(Debug, Clone)]
pub struct Select {
    pub input: Plan,
    pub order: Vec<SortKey>,
    pub tie_breakers: TieBreakers,
    /// Those that a cluster of format 17 uses, if they are others. Their first rows are quicker to find.
    pub tie_breakers_since_17: Option<TieBreakers>,
    /// The subject that was put before the other tie-breakers, since the indexes list subjects in order.
    pub lead: Option<Var>,
    pub columns: Vec<Var>,
    pub distinct: bool,
    pub offset: u64,
    pub limit: Option<u64>,
    /// A variable for each solution's position, where something outside the subquery needs its order.
    pub rank: Option<Var>,
}

impl Select {
    /// Whether it has an `OFFSET` or a `LIMIT`.
    pub fn is_sliced(&self) -> bool {
        self.offset > 0 || self.limit.is_some()
    }

    /// Whether what becomes of a solution depends on how many come before it.
    pub fn is_positional(&self) -> bool {
        self.is_sliced() || self.rank.is_some()
    }

    pub fn is_sorted(&self) -> bool {
        !self.order.is_empty() || !self.tie_breakers.is_empty()
    }

    /// Whether any solutions will do for its slice.
    pub fn takes_any_rows(&self) -> bool {
        !self.is_sorted() || self.limit == Some(0)
    }

    /// The same modifiers, over another pattern.
    pub fn with_input(&self, input: Plan) -> Self {
        Self {
            input,
            order: self.order.clone(),
            tie_breakers: self.tie_breakers.clone(),
            tie_breakers_since_17: self.tie_breakers_since_17.clone(),
            columns: self.columns.clone(),
            ..*self
        }
    }

    /// The variables that its order depends on.
    pub fn sorted_by(&self) -> VarSet {
        self.sorted_with(&self.tie_breakers)
    }

    /// As [`Select::sorted_by`], with other tie-breakers.
    pub fn sorted_with(&self, ties: &TieBreakers) -> VarSet {
        self.order.iter().fold(ties.vars().collect(), |vars, key| vars.union(&key.formula.mentions()))
    }

    /// How many solutions there must be to fill its slice.
    pub fn rows_needed(&self) -> Option<u64> {
        self.limit.map(|limit| limit.saturating_add(self.offset))
    }
}

#[derive(Debug, Clone)]
pub struct SortKey {
    pub formula: Formula,
    pub descending: bool,
}

/// The sort keys, each with whether it descends, that put rows in the order of some [`Select::rank`]s. Rows without
/// a rank go after those with it, so the branches of a `UNION` keep the order in which they are written.
pub fn rank_order(ranks: &[Var]) -> Vec<(Expr, bool)> {
    ranks.iter().flat_map(|&rank| [(Expr::Bound(rank), true), (Expr::Column(rank), false)]).collect()
}

#[derive(Debug, Clone)]
pub struct Template {
    pub triples: Vec<[Slot; 3]>,
    /// Where each triple's subject, predicate and object go.
    pub output: [Var; 3],
}

impl Kind {
    /// The greatest `measure` of the plans directly inside it.
    fn deepest_inside(&self, measure: impl Fn(&Plan) -> usize) -> usize {
        let deepest = |plans: &[Plan]| plans.iter().map(&measure).max().unwrap_or(0);
        let tests =
            |formula: &Formula| formula.tests.iter().map(|(_, plan)| measure(plan)).max().unwrap_or(0);
        match self {
            Self::Values { .. } | Self::Service(_) => 0,
            Self::Group(Group { members: plans, .. }) | Self::Union(plans) => deepest(plans),
            Self::Closure(closure) => closure.parts().map(&measure).max().unwrap_or(0),
            Self::Optional { left, right, condition } => {
                measure(left).max(measure(right)).max(condition.as_ref().map_or(0, tests))
            }
            Self::Minus { left, right } => measure(left).max(measure(right)),
            Self::Filter { input, formula } | Self::Extend { input, formula, .. } => {
                measure(input).max(tests(formula))
            }
            Self::Select(select) => {
                select.order.iter().map(|key| tests(&key.formula)).fold(measure(&select.input), usize::max)
            }
            Self::Aggregate { input, .. }
            | Self::EachGraph { inner: input, .. }
            | Self::Construct { input, .. } => measure(input),
        }
    }
}

impl Plan {
    pub fn new(kind: Kind) -> Self {
        let all = |vars: VarSet| (vars.clone(), vars.clone(), vars);
        let (vars, certain, mentions) = match &kind {
            Kind::Group(group) => {
                let (vars, certain, mentions) = all(group.triples.iter().flat_map(Triple::vars).collect());
                group.members.iter().fold((vars, certain, mentions), |(vars, certain, mentions), member| {
                    (
                        vars.union(&member.vars),
                        certain.union(&member.certain),
                        mentions.union(&member.mentions),
                    )
                })
            }
            Kind::Values { vars, rows, .. } => {
                let full = (0..vars.len()).filter(|&column| rows.iter().all(|row| row[column].is_some()));
                let set: VarSet = vars.iter().copied().collect();
                (set.clone(), full.map(|column| vars[column]).collect(), set)
            }
            Kind::Closure(closure) => {
                all(closure.subject.var().into_iter().chain(closure.object.var()).collect())
            }
            Kind::Union(branches) => {
                let sets = branches
                    .iter()
                    .map(|plan| (plan.vars.clone(), plan.certain.clone(), plan.mentions.clone()));
                sets.reduce(|a, b| (a.0.union(&b.0), a.1.intersection(&b.1), a.2.union(&b.2)))
                    .unwrap_or_default()
            }
            Kind::Optional { left, right, condition } => {
                let read = condition.as_ref().map(Formula::mentions).unwrap_or_default();
                (
                    left.vars.union(&right.vars),
                    left.certain.clone(),
                    left.mentions.union(&right.mentions).union(&read),
                )
            }
            Kind::Minus { left, right } => {
                (left.vars.clone(), left.certain.clone(), left.mentions.union(&right.mentions))
            }
            Kind::Filter { input, formula } => {
                (input.vars.clone(), input.certain.clone(), input.mentions.union(&formula.mentions()))
            }
            Kind::Extend { input, var, formula } => {
                let mentions = input.mentions.union(&formula.mentions()).with([*var]);
                (input.vars.with([*var]), input.certain.clone(), mentions)
            }
            Kind::Aggregate { input, keys, aggregates, .. } => {
                let keys: VarSet = keys.iter().copied().collect();
                let vars = keys.with(aggregates.iter().map(|aggregate| aggregate.var));
                (vars.clone(), keys.intersection(&input.certain), vars.union(&input.mentions))
            }
            Kind::Select(select) => {
                let vars = select.input.vars.intersection(&select.columns.iter().copied().collect());
                let certain = vars.intersection(&select.input.certain).with(select.rank);
                let mentions = select.input.mentions.union(&select.sorted_by()).with(select.rank);
                (vars.with(select.rank), certain, mentions)
            }
            Kind::EachGraph { name, inner } => {
                (inner.vars.with(name.var()), inner.certain.with(name.var()), inner.mentions.with(name.var()))
            }
            // The endpoint's variable counts, so that no rewriting moves the call before whatever binds it.
            Kind::Service(service) => {
                let columns = service.remote.columns.iter().map(|column| column.var);
                let vars: VarSet = columns.chain(service.endpoint.var()).collect();
                (vars.clone(), VarSet::default(), vars.union(&service.substituted_only))
            }
            Kind::Construct { template, .. } => all(template.output.into_iter().collect()),
        };
        let mut plan = Self {
            depth: 1 + kind.deepest_inside(|inner| inner.depth),
            nesting: 0,
            kind,
            vars,
            certain,
            mentions,
        };
        let continues_run = |inner: &Self| {
            inner.row_input().is_some() && plan.row_input().is_some_and(|input| std::ptr::eq(input, inner))
        };
        plan.nesting =
            1 + plan.kind.deepest_inside(|inner| inner.nesting - usize::from(continues_run(inner)));
        plan
    }

    /// The variables for which it matters whether they stand for a constant: in no steps, a path leads from any
    /// constant to itself, but from a variable's value only if that is in the graph.
    pub fn zero_step_ends(&self) -> VarSet {
        let of_all = |plans: &[Self]| {
            plans.iter().fold(VarSet::default(), |ends, plan| ends.union(&plan.zero_step_ends()))
        };
        match &self.kind {
            Kind::Closure(closure) if closure.ends_are_nodes => VarSet::default(),
            Kind::Closure(closure) if closure.zero_steps || !closure.step.zero_step_ends().is_empty() => {
                self.vars.clone()
            }
            Kind::Group(group) => of_all(&group.members),
            Kind::Union(branches) => of_all(branches),
            Kind::Optional { left: input, .. }
            | Kind::Minus { left: input, .. }
            | Kind::Filter { input, .. }
            | Kind::Extend { input, .. }
            | Kind::EachGraph { inner: input, .. } => input.zero_step_ends(),
            _ => VarSet::default(),
        }
    }

    /// The variables of `SERVICE ?endpoint`s inside it that it does not bind itself, so that they must be passed in.
    pub fn open_endpoints(&self) -> VarSet {
        match &self.kind {
            Kind::Service(service) => service.endpoint.var().into_iter().collect(),
            Kind::Group(group) => {
                let mut bound: VarSet = group.triples.iter().flat_map(Triple::vars).collect();
                let mut open = VarSet::default();
                for member in &group.members {
                    let needed = member.open_endpoints();
                    (bound, open) = (bound.union(&member.vars.difference(&needed)), open.union(&needed));
                }
                open.difference(&bound)
            }
            Kind::Union(branches) => {
                branches.iter().fold(VarSet::default(), |open, branch| open.union(&branch.open_endpoints()))
            }
            Kind::Optional { left, right, condition } => {
                let tested = condition.as_ref().map(Formula::open_endpoints).unwrap_or_default();
                let needed = right.open_endpoints().union(&tested.difference(&right.vars));
                left.open_endpoints().union(&needed.difference(&left.vars))
            }
            // Nothing is passed into the right side of a `MINUS`, or into a subquery whose rows have positions.
            Kind::Minus { left, .. } => left.open_endpoints(),
            Kind::Select(select) if select.is_positional() => VarSet::default(),
            Kind::Filter { input, formula } | Kind::Extend { input, formula, .. } => {
                input.open_endpoints().union(&formula.open_endpoints().difference(&input.vars))
            }
            // A variable that a subquery hides has a number of its own, which nothing outside can bind.
            Kind::Aggregate { input, .. } | Kind::EachGraph { inner: input, .. } => input.open_endpoints(),
            Kind::Select(select) => select.input.open_endpoints(),
            Kind::Values { .. } | Kind::Closure(_) | Kind::Construct { .. } => VarSet::default(),
        }
    }

    /// Whether evaluating it twice at one snapshot could give different solutions.
    pub fn may_vary(&self) -> bool {
        let varies = |formula: &Formula| {
            !formula.expr.is_deterministic() || formula.tests.iter().any(|(_, pattern)| pattern.may_vary())
        };
        match &self.kind {
            Kind::Values { .. } | Kind::Closure(_) => false,
            // An endpoint may change, and `SAMPLE` and `GROUP_CONCAT` depend on the order of rows.
            Kind::Service(_) | Kind::Aggregate { .. } => true,
            Kind::Group(Group { members: plans, .. }) | Kind::Union(plans) => {
                plans.iter().any(Self::may_vary)
            }
            Kind::Optional { left, right, condition } => {
                left.may_vary() || right.may_vary() || condition.iter().any(varies)
            }
            Kind::Minus { left, right } => left.may_vary() || right.may_vary(),
            Kind::Filter { input, formula } | Kind::Extend { input, formula, .. } => {
                varies(formula) || input.may_vary()
            }
            Kind::Select(select) => select.is_positional() || select.input.may_vary(),
            Kind::EachGraph { inner: input, .. } | Kind::Construct { input, .. } => input.may_vary(),
        }
    }

    /// The input of an operator that treats each of its rows on its own.
    pub fn row_input(&self) -> Option<&Self> {
        match &self.kind {
            Kind::Optional { left: input, .. }
            | Kind::Minus { left: input, .. }
            | Kind::Filter { input, .. }
            | Kind::Extend { input, .. } => Some(input),
            _ => None,
        }
    }

    /// Whether its own operator, rather than one inside it, evaluates a volatile formula.
    pub fn is_volatile(&self) -> bool {
        match &self.kind {
            Kind::Filter { formula, .. } | Kind::Extend { formula, .. } => formula.is_volatile(),
            Kind::Optional { condition, .. } => condition.iter().any(Formula::is_volatile),
            _ => false,
        }
    }

    /// Whether every solution matches a triple of the active graph, which shows that the graph exists.
    pub(crate) fn needs_data(&self, graph: Graph) -> bool {
        match &self.kind {
            Kind::Group(group) => {
                group.triples.iter().any(|triple| triple.graph == graph)
                    || group.members.iter().any(|member| member.needs_data(graph))
            }
            Kind::Closure(closure) => !closure.zero_steps && closure.step.needs_data(graph),
            Kind::Union(branches) => branches.iter().all(|branch| branch.needs_data(graph)),
            Kind::Optional { left: input, .. }
            | Kind::Minus { left: input, .. }
            | Kind::Filter { input, .. }
            | Kind::Extend { input, .. } => input.needs_data(graph),
            Kind::Select(select) => select.input.needs_data(graph),
            _ => false,
        }
    }
}

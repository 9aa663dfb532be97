//! Lists the constraints that are to be checked, and joins each with its focus nodes.
//!
//! A query takes far more memory than its shapes, and these may share much. So each is written only when it is to be run.

use hexad_model::Result;
use hexad_sparql::Reserve;
use hexad_sparql::compose::{limit, select, select_distinct, triple, union, values};
use oxrdf::Variable;
use spargebra::algebra::GraphPattern;

use crate::budget::Budget;
use crate::compile::{Compiler, Fault, Group, too_complex};
use crate::shapes::{Constraint, NESTING_MAX, Shape, ShapeId, Target, too_deep};
use crate::{Probed, Shapes};

/// A property shape that several others share is gone through for each, so a short document can give exponentially many.
const VISITS_MAX: usize = 1_000_000;

/// One constraint, for the nodes of one shape that has targets.
#[derive(Clone)]
pub struct Check {
    /// From that shape, through property shapes, to the one that has the constraint.
    shapes: Vec<ShapeId>,
    constraint: usize,
}

/// Says how a query's rows are read. Each is a result, and begins with the focus node, the value and the path, if those are bound.
#[derive(Clone, Copy)]
pub struct Violations {
    pub(crate) shape: ShapeId,
    pub(crate) constraint: usize,
    /// The value node may be the focus node, and a variable cannot be selected twice.
    pub(crate) is_value_focus: bool,
}

impl Check {
    /// Whether both have the same targets.
    pub fn has_targets_of(&self, other: &Self) -> bool {
        self.shapes[0] == other.shapes[0]
    }
}

struct Lister<'a> {
    shapes: &'a Shapes,
    budget: Budget<'a>,
    checks: Vec<Check>,
    visits: usize,
}

impl Lister<'_> {
    fn add(&mut self, way: &mut Vec<ShapeId>) -> Result<()> {
        if way.len() > NESTING_MAX {
            return Err(too_complex(&too_deep()));
        }
        for (number, (_, constraint)) in self.shapes.all[way[way.len() - 1]].constraints.iter().enumerate() {
            self.visits += 1;
            if self.visits > VISITS_MAX {
                return Err(too_complex("the shapes refer to each other in too many ways"));
            }
            match *constraint {
                Constraint::Property(inner) => {
                    way.push(inner);
                    self.add(way)?;
                    way.pop();
                }
                Constraint::MinCount(0, _) => {}
                _ => {
                    self.budget.spend(3 * size_of::<Check>() + size_of_val(&way[..]))?;
                    self.checks.push(Check { shapes: way.clone(), constraint: number });
                }
            }
        }
        Ok(())
    }
}

impl Shapes {
    /// Those that have the same targets come together.
    pub fn checks(&self, probed: &Probed, reserve: Reserve<'_>) -> Result<Vec<Check>> {
        let mut lister = Lister { shapes: self, budget: Budget::new(reserve), checks: Vec::new(), visits: 0 };
        for (id, shape) in self.all.iter().enumerate() {
            if targets_in_use(shape, probed).next().is_some() {
                lister.add(&mut vec![id])?;
            }
        }
        Ok(lister.checks)
    }

    /// The `SELECT`s that give the violations of a `check`.
    pub fn queries(
        &self,
        check: &Check,
        probed: &Probed,
        reserve: Reserve<'_>,
    ) -> Result<Vec<(GraphPattern, Violations)>> {
        let mut compiler = Compiler::new(self, probed, Budget::new(reserve));
        let mut queries = Vec::new();
        compiler.add_queries(check, &mut Vec::new(), &mut queries)?;
        Ok(queries)
    }

    /// A `SELECT` that has a row if the `check` has any target in the data.
    pub fn first_target(&self, check: &Check, probed: &Probed, reserve: Reserve<'_>) -> Result<GraphPattern> {
        let targets = Compiler::new(self, probed, Budget::new(reserve)).targets(check, &this(0))?;
        Ok(limit(select(targets, [&this(0)]), 1))
    }
}

fn targets_in_use<'a>(shape: &'a Shape, probed: &Probed) -> impl Iterator<Item = &'a Target> {
    shape
        .targets
        .iter()
        .filter(|target| !matches!(target, Target::Class(class) if !probed.may_have_members(class)))
}

/// The focus node that lies so many paths from a target.
fn this(paths: usize) -> Variable {
    Variable::new_unchecked(format!("this{paths}"))
}

impl Compiler<'_> {
    /// It binds `node`, perhaps several times.
    fn targets(&mut self, check: &Check, node: &Variable) -> Result<GraphPattern> {
        let mut arms = Vec::new();
        let mut nodes = Vec::new();
        for target in targets_in_use(&self.shapes.all[check.shapes[0]], self.probed) {
            let pattern = match target {
                Target::Node(term) => {
                    nodes.push(self.constant(term)?);
                    continue;
                }
                Target::Class(class) => self.probed.membership(node, &self.iri(class)?),
                Target::SubjectsOf(property) => {
                    select_distinct(triple(node.clone(), self.iri(property)?, self.fresh()), [node])
                }
                Target::ObjectsOf(property) => {
                    select_distinct(triple(self.fresh(), self.iri(property)?, node.clone()), [node])
                }
            };
            self.count_operator()?;
            arms.push(pattern);
        }
        arms.extend((!nodes.is_empty()).then(|| values(node, nodes)));
        Ok(union(arms))
    }

    /// `moves` says for each shape on the way so far whether its path is taken, since one that may have no steps is left out too.
    /// A node is reported once for each way that leads to it.
    fn add_queries(
        &mut self,
        check: &Check,
        moves: &mut Vec<bool>,
        queries: &mut Vec<(GraphPattern, Violations)>,
    ) -> Result<()> {
        let (&id, outer) = check.shapes.split_last().expect("a check has a shape");
        if let Some(&next) = outer.get(moves.len()) {
            let path = self.shapes.all[next].path.as_ref();
            let stays = path.is_none_or(|it| it.has_zero_steps).then_some(false);
            for is_taken in stays.into_iter().chain(path.map(|_| true)) {
                moves.push(is_taken);
                self.add_queries(check, moves, queries)?;
                moves.pop();
            }
            return Ok(());
        }
        let taken = outer.iter().zip(moves.iter()).filter(|(_, is_taken)| **is_taken);
        let paths = Vec::from_iter(taken.filter_map(|(&id, _)| self.shapes.all[id].path.as_ref()));
        let way = Vec::from_iter((0..=paths.len()).map(this));
        let (focus, shape) = (&way[paths.len()], &self.shapes.all[id]);
        for Fault { group, value, path, key } in
            self.faults(shape, &shape.constraints[check.constraint].1, focus)?
        {
            let mut all = Group::of(self.targets(check, &way[0])?);
            for (path, ends) in paths.iter().zip(way.windows(2)) {
                all = all.and(self.elsewhere(path, &ends[0], &ends[1])?);
            }
            let is_value_focus = value.as_ref() == Some(focus);
            let value = value.filter(|_| !is_value_focus).unwrap_or_else(|| self.fresh());
            let mut columns = vec![focus.clone(), value, path.unwrap_or_else(|| self.fresh())];
            for variable in way.iter().chain(&key) {
                columns.extend((!columns.contains(variable)).then(|| variable.clone()));
            }
            let violations = Violations { shape: id, constraint: check.constraint, is_value_focus };
            queries.push((select_distinct(all.and(group).into_pattern(), &columns), violations));
        }
        Ok(())
    }
}

//! Writes each constraint as a pattern whose solutions are its violations.
//!
//! A constraint is written once, as [`Fault`]s of a variable. Joined with the focus nodes, those give a report's results. Inside
//! `NOT EXISTS`, they say whether a node conforms to a shape that another refers to. No expression here can be an error.

use hexad_model::{Error, Result};
use hexad_sparql::compose::{balanced, bind, filter, join, select, triple};
use oxrdf::vocab::xsd;
use oxrdf::{Literal, NamedNode, Variable};
use spargebra::algebra::{AggregateExpression, AggregateFunction, Expression, Function, GraphPattern};
use spargebra::term::{GroundTerm, TermPattern};

use crate::budget::{Budget, term_bytes};
use crate::path::Path;
use crate::shapes::{Constraint, NESTING_MAX, Order, Qualifier, Shape, ShapeId, too_deep};
use crate::{Probed, Shapes};

/// The most patterns in the queries of one constraint that the planner treats one by one.
const OPERATORS_MAX: usize = 4096;
/// What the algebra and the plan of one constraint take beside their terms, and those of one such pattern.
const CONSTRAINT_BYTES: usize = 1 << 10;
const OPERATOR_BYTES: usize = 2 << 10;
/// A term is in the algebra, twice in the plan, and in the look-up of its id.
const TERM_COPIES: usize = 4;

/// Patterns that are joined, and conditions on all of them.
#[derive(Default)]
pub(crate) struct Group {
    patterns: Vec<GraphPattern>,
    conditions: Vec<Expression>,
}

impl Group {
    pub fn of(pattern: GraphPattern) -> Self {
        Self { patterns: vec![pattern], conditions: Vec::new() }
    }

    pub fn and(mut self, other: Self) -> Self {
        self.patterns.extend(other.patterns);
        self.conditions.extend(other.conditions);
        self
    }

    fn only_if(mut self, conditions: impl IntoIterator<Item = Expression>) -> Self {
        self.conditions.extend(conditions);
        self
    }

    pub fn into_pattern(self) -> GraphPattern {
        match self.conditions.is_empty() {
            true => join(self.patterns),
            false => filter(join(self.patterns), all(self.conditions)),
        }
    }
}

/// One way to violate a constraint: a solution of the `group`.
#[derive(Default)]
pub(crate) struct Fault {
    pub group: Group,
    pub value: Option<Variable>,
    pub path: Option<Variable>,
    /// It tells apart results that look alike.
    pub key: Option<Variable>,
}

impl Fault {
    fn of_focus(condition: Expression) -> Self {
        Self { group: Group::default().only_if([condition]), ..Self::default() }
    }
}

/// Some of a shape's value nodes. If the `group` is empty, the `variable` is the focus node's.
struct Values {
    group: Group,
    variable: Variable,
}

impl Values {
    fn joined(self, pattern: GraphPattern) -> Self {
        Self { group: self.group.and(Group::of(pattern)), ..self }
    }

    fn fault(self, conditions: impl IntoIterator<Item = Expression>) -> Fault {
        Fault { group: self.group.only_if(conditions), value: Some(self.variable), ..Fault::default() }
    }
}

pub(crate) fn any(operands: impl IntoIterator<Item = Expression>) -> Expression {
    balanced(operands.into_iter().collect(), Expression::Or).unwrap_or(Literal::from(false).into())
}

pub(crate) fn all(operands: impl IntoIterator<Item = Expression>) -> Expression {
    balanced(operands.into_iter().collect(), Expression::And).unwrap_or(Literal::from(true).into())
}

pub(crate) fn not(operand: Expression) -> Expression {
    match operand {
        Expression::Not(inner) => *inner,
        _ => Expression::Not(Box::new(operand)),
    }
}

pub(crate) fn or_false(test: Expression) -> Expression {
    Expression::Coalesce(vec![test, Literal::from(false).into()])
}

pub(crate) fn same_term(left: impl Into<Expression>, right: impl Into<Expression>) -> Expression {
    Expression::SameTerm(Box::new(left.into()), Box::new(right.into()))
}

pub(crate) fn call(function: Function, argument: &Variable) -> Expression {
    Expression::FunctionCall(function, vec![argument.clone().into()])
}

pub(crate) fn integer(number: u64) -> Literal {
    Literal::new_typed_literal(number.to_string(), xsd::INTEGER)
}

pub(crate) fn expression_of(term: GroundTerm) -> Expression {
    match term {
        GroundTerm::NamedNode(it) => it.into(),
        GroundTerm::Literal(it) => it.into(),
    }
}

pub(crate) fn has_language(node: &Variable) -> Expression {
    not(Expression::Equal(Box::new(call(Function::Lang, node)), Box::new(Literal::from("").into())))
}

pub(crate) fn too_complex(why: &str) -> Error {
    Error::Invalid(format!("nothing was validated, since {why}; simplify them"))
}

pub(crate) struct Compiler<'a> {
    pub shapes: &'a Shapes,
    pub probed: &'a Probed,
    budget: Budget<'a>,
    variables: usize,
    operators: usize,
    nesting: usize,
}

impl<'a> Compiler<'a> {
    pub fn new(shapes: &'a Shapes, probed: &'a Probed, budget: Budget<'a>) -> Self {
        Self { shapes, probed, budget, variables: 0, operators: 0, nesting: 0 }
    }

    pub fn fresh(&mut self) -> Variable {
        self.variables += 1;
        Variable::new_unchecked(format!("v{}", self.variables))
    }

    pub fn count_operator(&mut self) -> Result<()> {
        self.operators += 1;
        if self.operators > OPERATORS_MAX {
            return Err(too_complex(&format!(
                "one constraint of the shapes takes over {OPERATORS_MAX} patterns"
            )));
        }
        self.budget.spend(OPERATOR_BYTES)
    }

    /// Each term of the shapes is copied by one of these three.
    pub fn iri(&mut self, iri: &NamedNode) -> Result<NamedNode> {
        self.budget.spend(TERM_COPIES * term_bytes(iri)).map(|()| iri.clone())
    }

    pub fn literal(&mut self, literal: &Literal) -> Result<Literal> {
        self.budget.spend(TERM_COPIES * term_bytes(literal)).map(|()| literal.clone())
    }

    pub fn constant(&mut self, term: &GroundTerm) -> Result<GroundTerm> {
        match term {
            GroundTerm::NamedNode(it) => self.iri(it).map(Into::into),
            GroundTerm::Literal(it) => self.literal(it).map(Into::into),
        }
    }

    fn along(&mut self, path: &Path, from: &Variable, to: TermPattern) -> Result<GraphPattern> {
        self.count_operator()?;
        self.budget.spend(TERM_COPIES * path.size_bytes)?;
        Ok(GraphPattern::Path { subject: from.clone().into(), path: path.algebra.clone(), object: to })
    }

    /// The values along a `path`, apart from the node itself if that is always one.
    pub fn elsewhere(&mut self, path: &Path, from: &Variable, to: &Variable) -> Result<Group> {
        let has_moved = path.has_zero_steps.then(|| not(same_term(from.clone(), to.clone())));
        Ok(Group::of(self.along(path, from, to.clone().into())?).only_if(has_moved))
    }

    /// No node is in two of them. In SPARQL, a path of no steps would miss a focus node that the graph does not mention.
    fn values(&mut self, shape: &Shape, this: &Variable) -> Result<Vec<Values>> {
        let mut values = Vec::new();
        if shape.path.as_ref().is_none_or(|path| path.has_zero_steps) {
            values.push(Values { group: Group::default(), variable: this.clone() });
        }
        if let Some(path) = &shape.path {
            let variable = self.fresh();
            values.push(Values { group: self.elsewhere(path, this, &variable)?, variable });
        }
        Ok(values)
    }

    pub fn exists(&mut self, group: Group) -> Result<Expression> {
        if group.patterns.is_empty() {
            return Ok(all(group.conditions));
        }
        self.count_operator()?;
        Ok(Expression::Exists(Box::new(group.into_pattern())))
    }

    /// The node comes in both of the forms that the algebra has for it.
    fn is_value(
        &mut self,
        shape: &Shape,
        this: &Variable,
        node: (Expression, TermPattern),
    ) -> Result<Expression> {
        let is_itself = same_term(this.clone(), node.0);
        let Some(path) = &shape.path else { return Ok(is_itself) };
        let walk = Group::of(self.along(path, this, node.1)?);
        Ok(any(path.has_zero_steps.then_some(is_itself).into_iter().chain([self.exists(walk)?])))
    }

    /// A fault for each kind of value of `this`.
    fn of_each_value(
        &mut self,
        shape: &Shape,
        this: &Variable,
        mut fault: impl FnMut(&mut Self, Values) -> Result<Fault>,
    ) -> Result<Vec<Fault>> {
        self.values(shape, this)?.into_iter().map(|values| fault(self, values)).collect()
    }

    pub fn faults(&mut self, shape: &Shape, constraint: &Constraint, this: &Variable) -> Result<Vec<Fault>> {
        self.budget.spend(CONSTRAINT_BYTES)?;
        let other = self.fresh();
        let of_focus = |condition| Ok(vec![Fault::of_focus(condition)]);
        match constraint {
            Constraint::Each(test) => self.of_each_value(shape, this, |compiler, it| {
                let passes = compiler.passes(test, &it.variable)?;
                Ok(it.fault([not(passes)]))
            }),
            &Constraint::Property(inner) => self.of_each_value(shape, this, |compiler, it| {
                let conforms = compiler.conforms(inner, &it.variable)?;
                Ok(it.fault([not(conforms)]))
            }),
            Constraint::MinCount(0, _) => Ok(Vec::new()),
            Constraint::MinCount(count, qualifier) => {
                of_focus(not(self.has_at_least(*count, shape, qualifier.as_ref(), this)?))
            }
            Constraint::MaxCount(count, qualifier) => {
                of_focus(self.has_at_least(count.saturating_add(1), shape, qualifier.as_ref(), this)?)
            }
            Constraint::HasValue(value) => {
                let value = self.constant(value)?;
                let node = (expression_of(value.clone()), oxrdf::Term::from(value).into());
                of_focus(not(self.is_value(shape, this, node)?))
            }
            Constraint::UniqueLang => {
                let value = self.fresh();
                let path = shape.path.as_ref().expect("the reader asks for one");
                let tagged = filter(self.along(path, this, value.clone().into())?, has_language(&value));
                let languages = bind(tagged, call(Function::Lang, &value), &other);
                let group =
                    Group::of(self.groups_with(languages, &[this.clone(), other.clone()], &value, 2)?);
                Ok(vec![Fault { group, key: Some(other), ..Fault::default() }])
            }
            Constraint::Equals(property) => {
                let mut faults = self.of_each_value(shape, this, |compiler, it| {
                    let theirs =
                        Group::of(triple(this.clone(), compiler.iri(property)?, it.variable.clone()));
                    Ok(it.fault([not(compiler.exists(theirs)?)]))
                })?;
                let is_value = self.is_value(shape, this, (other.clone().into(), other.clone().into()))?;
                let group = Group::of(triple(this.clone(), self.iri(property)?, other.clone()));
                faults.push(Values { group, variable: other }.fault([not(is_value)]));
                Ok(faults)
            }
            Constraint::Disjoint(property) => self.of_each_value(shape, this, |compiler, it| {
                let theirs = triple(this.clone(), compiler.iri(property)?, it.variable.clone());
                Ok(it.joined(theirs).fault([]))
            }),
            Constraint::LessThan(order, property) => self.of_each_value(shape, this, |compiler, it| {
                let theirs = triple(this.clone(), compiler.iri(property)?, other.clone());
                let is_in_order = or_false(order.between(it.variable.clone(), other.clone()));
                Ok(Fault { key: Some(other.clone()), ..it.joined(theirs).fault([not(is_in_order)]) })
            }),
            Constraint::Closed(lists) => self.of_each_value(shape, this, |compiler, it| {
                let property = compiler.fresh();
                let allowed = lists
                    .iter()
                    .flat_map(|list| list.iter())
                    .map(|it| compiler.constant(it).map(expression_of));
                let is_allowed =
                    Expression::In(Box::new(property.clone().into()), allowed.collect::<Result<_>>()?);
                let statement = triple(it.variable.clone(), property.clone(), other.clone());
                let Fault { group, value, .. } = it.joined(statement).fault([not(is_allowed)]);
                Ok(Fault { group, value: Some(other.clone()), path: Some(property), key: value })
            }),
        }
    }

    /// The `keys` that have at least `count` different values of a variable.
    fn groups_with(
        &mut self,
        inner: GraphPattern,
        keys: &[Variable],
        value: &Variable,
        count: u64,
    ) -> Result<GraphPattern> {
        self.count_operator()?;
        let number = self.fresh();
        let counted = AggregateExpression::FunctionCall {
            name: AggregateFunction::Count,
            expr: value.clone().into(),
            distinct: true,
        };
        let aggregates = vec![(number.clone(), counted)];
        let groups = GraphPattern::Group { inner: Box::new(inner), variables: keys.to_vec(), aggregates };
        Ok(select(filter(groups, Order::AtLeast.between(number, integer(count))), keys))
    }

    /// Whether so many of the values of `this` count. The `count` is not 0.
    fn has_at_least(
        &mut self,
        count: u64,
        shape: &Shape,
        qualifier: Option<&Qualifier>,
        this: &Variable,
    ) -> Result<Expression> {
        let elsewhere = |compiler: &mut Self, count: u64| {
            let Some(path) = &shape.path else { return Ok(Literal::from(false).into()) };
            let value = compiler.fresh();
            let mut group =
                compiler.elsewhere(path, this, &value)?.only_if(compiler.counts(qualifier, &value)?);
            if count > 1 {
                group = Group::of(compiler.groups_with(
                    group.into_pattern(),
                    std::slice::from_ref(this),
                    &value,
                    count,
                )?);
            }
            compiler.exists(group)
        };
        if shape.path.as_ref().is_some_and(|path| !path.has_zero_steps) {
            return elsewhere(self, count);
        }
        let counts_itself = all(self.counts(qualifier, this)?);
        Ok(match count {
            1 => any([counts_itself, elsewhere(self, 1)?]),
            _ => Expression::If(
                Box::new(counts_itself),
                Box::new(elsewhere(self, count - 1)?),
                Box::new(elsewhere(self, count)?),
            ),
        })
    }

    /// The conditions under which a value `node` counts.
    fn counts(&mut self, qualifier: Option<&Qualifier>, node: &Variable) -> Result<Vec<Expression>> {
        let Some(Qualifier { shape, siblings }) = qualifier else { return Ok(Vec::new()) };
        let own = self.conforms(*shape, node)?;
        Ok([own].into_iter().chain(self.each_conforms(siblings, node)?.into_iter().map(not)).collect())
    }

    pub fn conforms(&mut self, id: ShapeId, node: &Variable) -> Result<Expression> {
        self.nesting += 1;
        if self.nesting > NESTING_MAX {
            return Err(too_complex(&too_deep()));
        }
        self.budget.spend(CONSTRAINT_BYTES)?;
        let shape = &self.shapes.all[id];
        let mut conditions = Vec::new();
        for (_, constraint) in &shape.constraints {
            for fault in self.faults(shape, constraint, node)? {
                conditions.push(not(self.exists(fault.group)?));
            }
        }
        self.nesting -= 1;
        Ok(all(conditions))
    }

    pub fn each_conforms(&mut self, shapes: &[ShapeId], node: &Variable) -> Result<Vec<Expression>> {
        shapes.iter().map(|&shape| self.conforms(shape, node)).collect()
    }
}

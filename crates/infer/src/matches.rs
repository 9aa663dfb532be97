//! The algebra for the matches of one triple pattern, among the stored triples and those that follow from them.
//!
//! It may give a match several times, and binds further variables. The pattern has no blank nodes.

use std::collections::{BTreeMap, BTreeSet};

use hexad_model::Result;
use hexad_sparql::Repetition;
use hexad_sparql::compose::{join, union};
use oxrdf::{NamedNode, Variable};
use spargebra::algebra::GraphPattern;
use spargebra::term::{NamedNodePattern, TermPattern, TriplePattern};

use crate::Ontology;
use crate::algebra::where_no_literal;
use crate::budget::Budget;
use crate::expansion::{Edges, Expansion};
use crate::hierarchy::Direction;
use crate::vocabulary::*;
use crate::way::{Leg, Role, Times, Way};

/// A few choices are the arms of a `UNION`, which the planner can estimate, and try in place. More are a list.
const ARMS_MAX: usize = 4;

/// How the matches of a pattern relate to the stored triples.
pub(crate) enum Matches {
    /// Nothing follows for it.
    Stored,
    /// Each comes once, and nothing else is bound.
    Distinct(GraphPattern),
    Repeated(GraphPattern),
}

pub(crate) struct Writer<'a> {
    pub ontology: &'a Ontology,
    pub expansion: Expansion<'a>,
    pub budget: Budget<'a>,
    /// If set, each stored triple is read in `GRAPH ?graph`.
    pub graph: Option<Variable>,
    /// Whether the active graph is known to hold all the axioms.
    pub has_axioms: bool,
    /// One name for all graphs of the axioms.
    pub axiom_graphs: NamedNode,
    /// If set, a pattern with a variable for its class finds only these as the stated classes of its subjects.
    pub stated_classes: Option<&'a BTreeSet<NamedNode>>,
    /// The subjects of those patterns.
    pub classified: Vec<TermPattern>,
    pub variables: usize,
}

type Pairs<'a> = Vec<[&'a NamedNode; 2]>;

impl<'a> Writer<'a> {
    pub fn fresh(&mut self) -> Variable {
        self.variables += 1;
        Variable::new_unchecked(format!("inferred-{}", self.variables))
    }

    pub fn matches(
        &mut self,
        TriplePattern { subject, predicate, object }: &TriplePattern,
    ) -> Result<Matches> {
        let property = match predicate {
            NamedNodePattern::NamedNode(property) => property.as_ref(),
            NamedNodePattern::Variable(property) => {
                return self.of_any_property(subject, property, object).map(Matches::Repeated);
            }
        };
        if let Some(ordered) = self.of_order(subject, property, object)? {
            return Ok(Matches::Repeated(ordered));
        }
        let way = self.way_of(&Role::of(property))?;
        let is_stored = way.is_empty() || way == Way::along([Role::of(property)]);
        if property == TYPE && !(is_stored && self.is_only_stated(object)) {
            return self.of_type(subject, object).map(Matches::Repeated);
        }
        Ok(match way.is_distinct() {
            _ if is_stored => Matches::Stored,
            true => Matches::Distinct(self.triples_along(subject, &way, object)?),
            false => Matches::Repeated(self.triples_along(subject, &way, object)?),
        })
    }

    pub fn way_of(&mut self, role: &Role) -> Result<Way> {
        let edges = if is_reserved(role.property.as_ref()) { Edges::Stored } else { Edges::All };
        self.expansion.way(role, edges, &mut self.budget)
    }

    /// Whether nothing follows to be of this `class`.
    pub fn is_only_stated(&self, class: &TermPattern) -> bool {
        let (classes, domains) = (&self.ontology.classes.0, &self.ontology.properties.domains);
        match class {
            TermPattern::NamedNode(class) => {
                classes.directly_below(class).next().is_none()
                    && domains.iter().all(|(other, _)| other != class)
            }
            TermPattern::Variable(_) => classes.items().is_empty() && domains.is_empty(),
            _ => true,
        }
    }

    pub fn in_graph(&self, inner: GraphPattern) -> GraphPattern {
        match &self.graph {
            Some(name) => GraphPattern::Graph { name: name.clone().into(), inner: Box::new(inner) },
            None => inner,
        }
    }

    pub fn stored(
        &mut self,
        subject: &TermPattern,
        predicate: impl Into<NamedNodePattern>,
        object: &TermPattern,
    ) -> Result<GraphPattern> {
        self.budget.add_pattern()?;
        let triple =
            TriplePattern { subject: subject.clone(), predicate: predicate.into(), object: object.clone() };
        Ok(self.in_graph(GraphPattern::Bgp { patterns: vec![triple] }))
    }

    pub fn values<'n, const N: usize>(
        &mut self,
        variables: [&Variable; N],
        rows: impl IntoIterator<Item = [&'n NamedNode; N]>,
    ) -> Result<GraphPattern> {
        let mut bindings = Vec::new();
        for row in rows {
            row.iter().try_for_each(|name| self.budget.add_name(name))?;
            bindings.push(row.map(|name| Some(name.clone().into())).into());
        }
        Ok(GraphPattern::Values { variables: variables.map(Variable::clone).into(), bindings })
    }

    /// The arms of a `UNION` that has the solutions of a `pattern` for each of the `choices`.
    fn for_each_of(
        &mut self,
        choices: &[&NamedNode],
        mut pattern: impl FnMut(&mut Self, NamedNodePattern) -> Result<GraphPattern>,
    ) -> Result<Vec<GraphPattern>> {
        if choices.len() <= ARMS_MAX {
            return choices.iter().map(|&choice| pattern(self, choice.clone().into())).collect();
        }
        let choice = self.fresh();
        let list = self.values([&choice], choices.iter().map(|&it| [it]))?;
        Ok(vec![join([list, pattern(self, choice.into())?])])
    }

    /// The solutions of a `pattern` for the first of each of the `pairs`, with the second as the value of `implied`.
    fn for_pairs(
        &mut self,
        pairs: Pairs<'_>,
        implied: &Variable,
        pattern: impl FnOnce(&mut Self, Variable) -> Result<GraphPattern>,
    ) -> Result<Option<GraphPattern>> {
        if pairs.is_empty() {
            return Ok(None);
        }
        let stated = self.fresh();
        Ok(Some(join([self.values([&stated, implied], pairs)?, pattern(self, stated)?])))
    }

    /// Pairs `lower` with each of the `uppers`.
    fn add_pairs<'n>(
        &mut self,
        pairs: &mut Pairs<'n>,
        lower: &'n NamedNode,
        uppers: Vec<&'n NamedNode>,
    ) -> Result<()> {
        pairs.extend(uppers.iter().map(|&upper| [lower, upper]));
        self.budget.spend(uppers.len() * 2 * size_of::<[&NamedNode; 2]>())
    }

    fn triples_along(
        &mut self,
        subject: &TermPattern,
        way: &Way,
        object: &TermPattern,
    ) -> Result<GraphPattern> {
        let pairs = self.along(subject, way, object)?;
        Ok(if way.has_inverse() { where_no_literal(pairs, subject) } else { pairs })
    }

    pub fn along(&mut self, from: &TermPattern, way: &Way, to: &TermPattern) -> Result<GraphPattern> {
        let mut arms = Vec::new();
        for (is_inverse, subject, object) in [(false, from, to), (true, to, from)] {
            let roles = way.stored.iter().filter(|role| role.is_inverse == is_inverse);
            let properties = Vec::from_iter(roles.map(|role| &role.property));
            arms.extend(self.for_each_of(&properties, |writer, it| writer.stored(subject, it, object))?);
        }
        if !way.restricted.is_empty() {
            let property = self.fresh();
            let list = self.values([&property], way.restricted.iter().map(|it| [it]))?;
            arms.push(join([list, self.between_classes(from, property, to)?]));
        }
        for walk in &way.walks {
            let (mut legs, mut start) = (Vec::new(), from.clone());
            for (position, Leg(way, times)) in walk.iter().enumerate() {
                let end = if position + 1 == walk.len() { to.clone() } else { self.fresh().into() };
                legs.push(self.leg(&start, way, *times, &end)?);
                start = end;
            }
            arms.push(join(legs));
        }
        Ok(union(arms))
    }

    fn leg(&mut self, from: &TermPattern, way: &Way, times: Times, to: &TermPattern) -> Result<GraphPattern> {
        if times == Times::Once {
            return self.along(from, way, to);
        }
        let (graph, [step_from, step_to]) = (self.graph.take(), Repetition::ends().map(TermPattern::from));
        let step = &self.along(&step_from, way, &step_to)?;
        let zero_steps = times == Times::ZeroOrMore;
        // The edge of a restriction, in the leg beside this one, may end at a class that the graph does not mention.
        let may_meet_class = zero_steps && !self.has_axioms && !self.ontology.restricted.is_empty();
        let classes = may_meet_class.then(|| self.nodes_of_axioms(&Repetition::node().into())).transpose()?;
        self.graph = graph;
        let paths = Repetition {
            subject: from,
            object: to,
            step,
            zero_steps,
            many_steps: true,
            further_nodes: classes.as_ref(),
            is_joined: zero_steps,
        };
        Ok(self.in_graph(paths.to_pattern()))
    }

    pub fn of_type(&mut self, subject: &TermPattern, class: &TermPattern) -> Result<GraphPattern> {
        let stated = self.way_of(&Role::of(TYPE))?;
        let class = match class {
            TermPattern::NamedNode(class) => class,
            TermPattern::Variable(class) => return self.of_any_class(subject, &stated, class),
            _ => return self.triples_along(subject, &stated, class),
        };
        let Ontology { classes, properties, .. } = self.ontology;
        let below = classes.0.reach(class, Direction::Down, &mut self.budget)?;
        let mut arms =
            self.for_each_of(&below, |writer, it| writer.triples_along(subject, &stated, &it.into()))?;
        let mut beginnings = Way::default();
        for (_, role) in properties.domains.iter().filter(|(domain, _)| below.binary_search(&domain).is_ok())
        {
            beginnings.add(self.beginnings_of(role)?);
        }
        beginnings
            .walks
            .retain(|walk| !Way::first_roles(walk).iter().all(|role| beginnings.stored.contains(role)));
        if !beginnings.is_empty() {
            let other = self.fresh().into();
            arms.push(self.triples_along(subject, &beginnings, &other)?);
        }
        Ok(union(arms))
    }

    /// A class that has an edge by a restriction is not in the property's domain: its members are.
    fn beginnings_of(&mut self, role: &Role) -> Result<Way> {
        Ok(self.expansion.way(role, Edges::Stored, &mut self.budget)?.beginnings())
    }

    fn of_any_class(
        &mut self,
        subject: &TermPattern,
        stated: &Way,
        class: &Variable,
    ) -> Result<GraphPattern> {
        let Ontology { classes, properties, .. } = self.ontology;
        let mut arms = vec![self.triples_along(subject, stated, &class.clone().into())?];

        self.classified.push(subject.clone());
        let lowers = self.stated_classes.map_or_else(|| Vec::from_iter(classes.0.items()), Vec::from_iter);
        let mut pairs = Vec::new();
        for lower in lowers {
            let mut uppers = classes.0.reach(lower, Direction::Up, &mut self.budget)?;
            uppers.retain(|&upper| upper != lower);
            self.add_pairs(&mut pairs, lower, uppers)?;
        }
        arms.extend(
            self.for_pairs(pairs, class, |writer, it| writer.triples_along(subject, stated, &it.into()))?,
        );

        let (mut of_roles, mut of_walks) =
            (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::<_, BTreeSet<_>>::new());
        for (domain, role) in &properties.domains {
            let (uppers, way) =
                (classes.0.reach(domain, Direction::Up, &mut self.budget)?, self.beginnings_of(role)?);
            self.budget
                .spend((way.stored.len() + way.walks.len()) * uppers.len() * 2 * size_of::<usize>())?;
            way.stored.into_iter().for_each(|role| of_roles.entry(role).or_default().extend(&uppers));
            way.walks.into_iter().for_each(|walk| of_walks.entry(walk).or_default().extend(&uppers));
        }
        let other = &self.fresh().into();
        let mut pairs = [Vec::new(), Vec::new()];
        for (role, uppers) in &of_roles {
            self.add_pairs(
                &mut pairs[usize::from(role.is_inverse)],
                &role.property,
                uppers.iter().copied().collect(),
            )?;
        }
        arms.extend(self.stored_as(subject, pairs, other, class)?);
        for (walk, mut uppers) in of_walks {
            let first_roles = Way::first_roles(&walk);
            uppers.retain(|upper| {
                !first_roles.iter().all(|role| of_roles.get(role).is_some_and(|it| it.contains(upper)))
            });
            if uppers.is_empty() {
                continue;
            }
            let list = self.values([class], uppers.into_iter().map(|it| [it]))?;
            arms.push(join([self.triples_along(subject, &Way::walk(walk), other)?, list]));
        }
        Ok(union(arms))
    }

    /// The stored edges from `from` to `to`, forwards and backwards, by the properties that `pairs` give a value of `implied`.
    fn stored_as(
        &mut self,
        from: &TermPattern,
        [forwards, backwards]: [Pairs<'_>; 2],
        to: &TermPattern,
        implied: &Variable,
    ) -> Result<Vec<GraphPattern>> {
        let forwards = self.for_pairs(forwards, implied, |writer, it| writer.stored(from, it, to))?;
        let backwards = self.for_pairs(backwards, implied, |writer, it| writer.stored(to, it, from))?;
        Ok(forwards.into_iter().chain(backwards.map(|it| where_no_literal(it, from))).collect())
    }

    /// The properties that a `role` implies, which may include its own.
    fn implied_by<'r>(&mut self, role: &'r Role) -> Result<Vec<&'r NamedNode>>
    where
        'a: 'r,
    {
        let uppers = self.ontology.properties.hierarchy.reach(role, Direction::Up, &mut self.budget)?;
        Ok(uppers.into_iter().filter(|upper| !upper.is_inverse).map(|upper| &upper.property).collect())
    }

    fn of_any_property(
        &mut self,
        subject: &TermPattern,
        property: &Variable,
        object: &TermPattern,
    ) -> Result<GraphPattern> {
        let Ontology { properties, restricted, .. } = self.ontology;
        let mut arms = vec![self.stored(subject, property.clone(), object)?];

        let mut pairs = [Vec::new(), Vec::new()];
        for role in properties.hierarchy.items() {
            if !self.expansion.may_be_stored(&role.property) {
                continue;
            }
            let mut uppers = self.implied_by(role)?;
            uppers.retain(|&upper| role.is_inverse || *upper != role.property);
            self.add_pairs(&mut pairs[usize::from(role.is_inverse)], &role.property, uppers)?;
        }
        arms.extend(self.stored_as(subject, pairs, object, property)?);

        let roles =
            Vec::from_iter(restricted.iter().filter(|it| !is_reserved(it.as_ref())).cloned().map(Role::of));
        let mut pairs = Vec::new();
        for role in &roles {
            let uppers = self.implied_by(role)?.into_iter().filter(|&upper| *upper != TYPE).collect();
            self.add_pairs(&mut pairs, &role.property, uppers)?;
        }
        arms.extend(
            self.for_pairs(pairs, property, |writer, it| writer.between_classes(subject, it, object))?,
        );

        for role in properties.composite() {
            let uppers = Vec::from_iter(self.implied_by(role)?.into_iter().filter(|&upper| *upper != TYPE));
            let way = if uppers.is_empty() { Way::default() } else { self.way_of(role)? };
            if !way.walks.is_empty() {
                let list = self.values([property], uppers.into_iter().map(|it| [it]))?;
                arms.push(join([self.triples_along(subject, &way, object)?, list]));
            }
        }

        for name in ORDERS.as_flattened().iter().chain([&TYPE]).map(|name| name.into_owned()) {
            let triple = TriplePattern {
                subject: subject.clone(),
                predicate: name.clone().into(),
                object: object.clone(),
            };
            if let Matches::Distinct(pattern) | Matches::Repeated(pattern) = self.matches(&triple)? {
                arms.push(join([pattern, self.values([property], [[&name]])?]));
            }
        }
        Ok(union(arms))
    }
}

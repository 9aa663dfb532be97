//! The algebra that walks axioms where they are stored, since there may be too many to list: the two hierarchies, and the
//! restrictions. It takes a triple only if that is in a graph of the axioms, and is honoured as one.

use hexad_model::Result;
use hexad_sparql::Repetition;
use hexad_sparql::compose::{join, union};
use oxrdf::{NamedNodeRef, Variable};
use spargebra::algebra::{Expression, Function, GraphPattern};
use spargebra::term::TermPattern;

use crate::algebra::where_name;
use crate::matches::Writer;
use crate::vocabulary::*;

/// Which axioms a walk may take.
#[derive(Clone, Copy, PartialEq)]
enum Among {
    All,
    /// Those that are also triples of the graph that the pattern asks.
    Facts,
}

/// The predicate of an axiom, and whether a step leads from its object to its subject.
type Step = (NamedNodeRef<'static>, bool);

/// One step up in one of the [`ORDERS`].
fn upwards([below, equivalent]: [NamedNodeRef<'static>; 2]) -> [Step; 3] {
    [(below, false), (equivalent, false), (equivalent, true)]
}

/// The names that keep an axiom with this `predicate` from being honoured, as its subject and as its object.
fn excluded(predicate: NamedNodeRef<'_>) -> [Vec<NamedNodeRef<'static>>; 2] {
    let premises = [&RESERVED[..], &UNIVERSAL_PROPERTIES].concat();
    match predicate {
        SUB_CLASS_OF => [UNIVERSAL_CLASSES.into(), Vec::new()],
        EQUIVALENT_CLASS => [UNIVERSAL_CLASSES.into(), UNIVERSAL_CLASSES.into()],
        SUB_PROPERTY_OF => [premises, RESERVED.into_iter().filter(|&it| it != TYPE).collect()],
        _ => [premises.clone(), premises],
    }
}

impl Writer<'_> {
    fn in_axioms(&mut self, write: impl FnOnce(&mut Self) -> Result<GraphPattern>) -> Result<GraphPattern> {
        self.budget.add_name(&self.axiom_graphs)?;
        let graph = self.graph.take();
        let inner = Box::new(write(self)?);
        self.graph = graph;
        Ok(GraphPattern::Graph { name: self.axiom_graphs.clone().into(), inner })
    }

    /// For [`Among::All`], the caller puts it [in the axioms' graphs](Self::in_axioms).
    fn step(
        &mut self,
        from: &TermPattern,
        steps: &[Step],
        among: Among,
        to: &TermPattern,
    ) -> Result<GraphPattern> {
        let mut arms = Vec::new();
        for &(predicate, is_backward) in steps {
            let (subject, object) = if is_backward { (to, from) } else { (from, to) };
            let triple = |writer: &mut Self| writer.stored(subject, predicate.into_owned(), object);
            let stated = match among {
                Among::All => triple(self)?,
                Among::Facts => join([triple(self)?, self.in_axioms(triple)?]),
            };
            let [subjects, objects] = excluded(predicate);
            arms.push(where_name(where_name(stated, subject, &subjects), object, &objects));
        }
        Ok(union(arms))
    }

    /// With `zero_steps`, the caller joins it with a triple that has one of its ends.
    fn repeated(
        &mut self,
        [subject, object]: [&TermPattern; 2],
        steps: &[Step],
        among: Among,
        zero_steps: bool,
    ) -> Result<GraphPattern> {
        let (graph, [from, to]) = (self.graph.take(), Repetition::ends().map(TermPattern::from));
        let step = &self.step(&from, steps, among, &to)?;
        self.graph = graph;
        let paths = Repetition {
            subject,
            object,
            step,
            zero_steps,
            many_steps: true,
            further_nodes: None,
            is_joined: zero_steps,
        };
        Ok(self.in_graph(paths.to_pattern()))
    }

    /// The classes of which one is below a restriction on the `property`, and the other above its filler. That follows from
    /// the axioms alone, so it holds in every graph.
    pub fn between_classes(
        &mut self,
        from: &TermPattern,
        property: Variable,
        to: &TermPattern,
    ) -> Result<GraphPattern> {
        let ([owner, filler], blank) = ([(); 2].map(|()| TermPattern::from(self.fresh())), self.fresh());
        let (upwards, restriction) = (upwards(ORDERS[0]), TermPattern::from(blank.clone()));
        let edges = self.in_axioms(|writer| {
            let inner = Box::new(join([
                writer.repeated([from, &owner], &upwards, Among::All, true)?,
                writer.stored(&owner, SUB_CLASS_OF.into_owned(), &restriction)?,
                writer.stored(&restriction, ON_PROPERTY.into_owned(), &property.into())?,
                writer.stored(&restriction, SOME_VALUES_FROM.into_owned(), &filler)?,
                writer.repeated([&filler, to], &upwards, Among::All, true)?,
            ]));
            let expr = Expression::FunctionCall(Function::IsBlank, vec![blank.into()]);
            let edges = where_name(GraphPattern::Filter { expr, inner }, &owner, &UNIVERSAL_CLASSES);
            Ok(where_name(edges, &filler, &[]))
        })?;
        Ok(self.in_graph(edges))
    }

    pub fn nodes_of_axioms(&mut self, node: &TermPattern) -> Result<GraphPattern> {
        let predicate = self.fresh();
        let other = TermPattern::from(self.fresh());
        self.in_axioms(|writer| {
            let as_subject = writer.stored(node, predicate.clone(), &other)?;
            Ok(union(vec![as_subject, writer.stored(&other, predicate, node)?]))
        })
    }

    /// The classes that have an edge by any restriction, in either direction.
    pub fn ends_of_edges(&mut self, class: &TermPattern) -> Result<GraphPattern> {
        let (property, other) = (self.fresh(), TermPattern::from(self.fresh()));
        let properties = self.ontology.restricted.iter().filter(|it| !is_reserved(it.as_ref()));
        let mut arms = Vec::new();
        for (from, to) in [(class, &other), (&other, class)] {
            let list = self.values([&property], properties.clone().map(|it| [it]))?;
            arms.push(join([list, self.between_classes(from, property.clone(), to)?]));
        }
        Ok(union(arms))
    }

    /// `None` unless the `property` is one of the [`ORDERS`].
    pub fn of_order(
        &mut self,
        subject: &TermPattern,
        property: NamedNodeRef<'_>,
        object: &TermPattern,
    ) -> Result<Option<GraphPattern>> {
        let Some(order @ [below, equivalent]) = ORDERS.into_iter().find(|order| order.contains(&property))
        else {
            return Ok(None);
        };
        let both_ways = |predicate| [(predicate, false), (predicate, true)];
        let inferred = if property == equivalent {
            self.repeated([subject, object], &both_ways(equivalent), Among::Facts, false)?
        } else {
            // Whatever the order mentions is below itself. If one end of a path is mentioned, so is the other.
            let (end, other) =
                (if let TermPattern::Variable(_) = object { subject } else { object }, self.fresh());
            let mentions = [both_ways(below), both_ways(equivalent)].concat();
            join([
                self.step(end, &mentions, Among::Facts, &other.into())?,
                self.repeated([subject, object], &upwards(order), Among::Facts, true)?,
            ])
        };
        Ok(Some(union(vec![self.stored(subject, property.into_owned(), object)?, inferred])))
    }
}

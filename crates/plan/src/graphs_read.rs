//! The graphs that a query's answer can depend on.

use hexad_model::{GraphRule, TermParts};

use crate::{Formula, Graph, Kind, Plan, Program, Select, Slot};

impl Program {
    /// They may repeat. If `is_union`, the store's default graph is the union of all.
    pub fn graphs_read(&self, is_union: bool) -> Vec<GraphRule> {
        let any_named = || GraphRule::Prefix(String::new());
        let named = |&constant: &usize| match self.constants[constant].as_ref().parts() {
            TermParts::Iri(iri) => GraphRule::Iri(iri.into()),
            _ => any_named(),
        };
        let mut rules = Vec::new();
        for graph in self.graphs() {
            match (graph, &self.dataset.default, &self.dataset.named) {
                (Graph::Default, Some(listed), _) | (Graph::Named(Slot::Var(_)), _, Some(listed)) => {
                    rules.extend(listed.iter().map(named));
                }
                (Graph::Default, None, _) => {
                    rules.extend([GraphRule::Default].into_iter().chain(is_union.then(any_named)))
                }
                (Graph::Named(Slot::Const(constant)), ..) => rules.push(named(&constant)),
                (Graph::Named(Slot::Var(_)), _, None) => rules.push(any_named()),
                (Graph::Axioms, ..) => rules.extend([GraphRule::Default, any_named()]),
                // Its `EachGraph` has been counted.
                (Graph::Current, ..) => {}
            }
        }
        rules
    }

    /// Each once. All graph variables count as one.
    fn graphs(&self) -> Vec<Graph> {
        fn tests(formula: &Formula) -> impl Iterator<Item = &Plan> {
            formula.tests.iter().map(|(_, pattern)| pattern)
        }
        fn parts(select: &Select) -> impl Iterator<Item = &Plan> {
            select.order.iter().flat_map(|key| tests(&key.formula)).chain([&select.input])
        }
        let (mut graphs, mut unvisited) = (Vec::new(), Vec::from_iter(parts(&self.select)));
        let mut add = |graph| {
            let graph =
                if let Graph::Named(Slot::Var(_)) = graph { Graph::Named(Slot::Var(0)) } else { graph };
            graphs.extend((!graphs.contains(&graph)).then_some(graph));
        };
        while let Some(plan) = unvisited.pop() {
            match &plan.kind {
                Kind::Group(group) => {
                    group.triples.iter().for_each(|triple| add(triple.graph));
                    unvisited.extend(&group.members);
                }
                Kind::Closure(closure) => {
                    add(closure.graph);
                    unvisited.extend(closure.parts());
                }
                Kind::EachGraph { name, inner } => {
                    add(Graph::Named(*name));
                    unvisited.push(inner);
                }
                Kind::Values { .. } | Kind::Service(_) => {}
                Kind::Union(arms) => unvisited.extend(arms),
                Kind::Optional { left, right, condition } => {
                    unvisited.extend(condition.iter().flat_map(tests).chain([&**left, right]))
                }
                Kind::Minus { left, right } => unvisited.extend([&**left, right]),
                Kind::Filter { input, formula } | Kind::Extend { input, formula, .. } => {
                    unvisited.extend(tests(formula).chain([&**input]))
                }
                Kind::Aggregate { input, .. } | Kind::Construct { input, .. } => unvisited.push(input),
                Kind::Select(select) => unvisited.extend(parts(select)),
            }
        }
        graphs
    }
}

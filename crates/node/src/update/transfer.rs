//! `ADD`, `COPY` and `MOVE`, as the [simpler operations](https://www.w3.org/TR/sparql11-update/#mappingRequestsToOperations)
//! that they stand for.

use hexad_sparql::{Operation, Transfer, Update};
use rustc_hash::FxHashSet;
use spargebra::algebra::{GraphPattern, GraphTarget};
use spargebra::term::{GraphName, GraphNamePattern, QuadPattern, TriplePattern, Variable};

/// Replaces each transfer. This comes after the protocol's dataset has been applied, which must not reach them.
///
/// A `COPY` or `MOVE` also stays, ahead of its [steps](step_count), as the check that its source exists. Otherwise a
/// mistyped name, or a `MOVE` that is sent twice, would empty the destination. `SILENT` hides only the check's error.
///
/// An `ADD` stays too, since with other operations it can be a `COPY` or `MOVE` that is written out. It counts as silent
/// unless the request [reduces](reduced_graphs) another graph than its source.
pub(super) fn expand(update: &mut Update) {
    let reduced: FxHashSet<GraphTarget> = update.operations.iter().flat_map(reduced_graphs).collect();
    for operation in std::mem::take(&mut update.operations) {
        let Operation::Transfer { kind, silent, from, to } = operation else {
            update.operations.push(operation);
            continue;
        };
        if from == to {
            // It has no steps, but may be what was meant to fill an emptied graph.
            update.operations.push(Operation::Transfer { kind, silent, from, to });
            continue;
        }
        let reduces_only_source = reduced.iter().all(|target| *target == from.clone().into());
        let may_skip = silent || kind == Transfer::Add && reduces_only_source;
        update.operations.push(Operation::Transfer {
            kind,
            silent: may_skip,
            from: from.clone(),
            to: to.clone(),
        });
        let first_step = update.operations.len();
        if kind != Transfer::Add {
            update.operations.push(Operation::Drop { silent: true, graph: to.clone().into() });
        }
        update.operations.push(insert_all(&from, to));
        if kind == Transfer::Move {
            update.operations.push(Operation::Drop { silent, graph: from.into() });
        }
        assert_eq!(update.operations.len() - first_step, step_count(kind));
    }
}

/// The graphs that `operations` [reduced](reduced_graphs) before they were expanded.
pub(super) fn reduced_by_expanded(operations: &[Operation]) -> FxHashSet<GraphTarget> {
    let (mut reduced, mut index) = (FxHashSet::default(), 0);
    while let Some(operation) = operations.get(index) {
        reduced.extend(reduced_graphs(operation));
        index += match operation {
            Operation::Transfer { kind, from, to, .. } if from != to => 1 + step_count(*kind),
            _ => 1,
        };
    }
    reduced
}

/// The graphs from which `operation` removes triples that it does not list.
fn reduced_graphs(operation: &Operation) -> Vec<GraphTarget> {
    match operation {
        Operation::Clear { graph, .. } | Operation::Drop { graph, .. } => vec![graph.clone()],
        Operation::DeleteInsert { delete, .. } => {
            delete.iter().map(|quad| target_of(&quad.graph_name)).collect()
        }
        Operation::Transfer { kind: Transfer::Copy | Transfer::Move, from, to, .. } if from != to => {
            vec![to.clone().into()]
        }
        Operation::Transfer { .. }
        | Operation::InsertData { .. }
        | Operation::DeleteData { .. }
        | Operation::Load { .. }
        | Operation::Create { .. } => Vec::new(),
    }
}

/// How many operations a transfer stands for.
pub(super) fn step_count(kind: Transfer) -> usize {
    match kind {
        Transfer::Add => 1,
        Transfer::Copy => 2,
        Transfer::Move => 3,
    }
}

/// Whether the `INSERT` at `index` is the step of a transfer, which has found its source.
pub(super) fn is_step(operations: &[Operation], index: usize) -> bool {
    match &operations[..index] {
        [.., Operation::Transfer { kind: Transfer::Add, from, to, .. }]
        | [.., Operation::Transfer { kind: Transfer::Copy | Transfer::Move, from, to, .. }, _] => from != to,
        _ => false,
    }
}

/// The graphs that a template's quad may be in.
pub(super) fn target_of(graph: &GraphNamePattern) -> GraphTarget {
    match graph {
        GraphNamePattern::NamedNode(iri) => GraphTarget::NamedNode(iri.clone()),
        GraphNamePattern::DefaultGraph => GraphTarget::DefaultGraph,
        GraphNamePattern::Variable(_) => GraphTarget::NamedGraphs,
    }
}

fn insert_all(from: &GraphName, to: GraphName) -> Operation {
    let [subject, predicate, object] = ["s", "p", "o"].map(Variable::new_unchecked);
    let triple =
        TriplePattern { subject: subject.into(), predicate: predicate.into(), object: object.into() };
    let mut pattern = Box::new(GraphPattern::Bgp { patterns: vec![triple.clone()] });
    if let GraphName::NamedNode(name) = from {
        pattern = Box::new(GraphPattern::Graph { name: name.clone().into(), inner: pattern });
    }
    let TriplePattern { subject, predicate, object } = triple;
    let insert = vec![QuadPattern { subject, predicate, object, graph_name: to.into() }];
    Operation::DeleteInsert { delete: Vec::new(), insert, using: None, pattern, base_iri: None }
}

//! Updates by a client that is limited to graphs.
//!
//! Such an update runs as if the store held only the graphs that the client may read. Whether it is refused depends only on
//! its text and on those graphs. The graphs that it names are checked here, before anything is read, and those that come
//! from a variable as its templates are filled in.

use hexad_model::{AllowedGraphs, Error, GraphRights, GraphRule, Result};
use hexad_sparql::{Operation, Transfer, Update};
use oxrdf::{GraphNameRef, NamedNodeRef};
use spargebra::algebra::GraphTarget;
use spargebra::term::{GraphName, GraphNamePattern};

/// Fails if the update names a graph to write that the client may not, even under `SILENT`, or where nothing would change.
pub fn check_rights(update: &Update, rights: &GraphRights) -> Result<()> {
    if rights.is_all() {
        return Ok(());
    }
    let write = |graph| rights.require_write(graph_name(graph));
    update.operations.iter().try_for_each(|operation| match operation {
        Operation::InsertData { data } => data.iter().try_for_each(|quad| write(&quad.graph_name)),
        Operation::DeleteData { data } => data.iter().try_for_each(|quad| write(&quad.graph_name)),
        Operation::DeleteInsert { delete, insert, .. } => {
            let deleted = delete.iter().map(|quad| &quad.graph_name);
            deleted.chain(insert.iter().map(|quad| &quad.graph_name)).try_for_each(|graph| match graph {
                GraphNamePattern::NamedNode(iri) => rights.require_write(iri),
                GraphNamePattern::DefaultGraph => rights.require_write(GraphNameRef::DefaultGraph),
                GraphNamePattern::Variable(_) => Ok(()),
            })
        }
        Operation::Load { destination, .. } => write(destination),
        Operation::Create { graph, .. } => rights.require_write(graph),
        Operation::Clear { graph, .. } | Operation::Drop { graph, .. } => check_clear(graph, rights),
        Operation::Transfer { kind, from, to, .. } => {
            write(to)?;
            if *kind == Transfer::Move {
                write(from)?;
            }
            // Any other source that it cannot read does not exist, which has its own error. These would pass for empty,
            // and the destination's triples or their own would be lost.
            if *from == GraphName::DefaultGraph || rights.write.allows(graph_name(from)) {
                rights.require_read(graph_name(from), "an ADD, COPY or MOVE")?;
            }
            Ok(())
        }
    })
}

/// `ALL` and `NAMED` stand for the graphs that the client may read.
fn check_clear(target: &GraphTarget, rights: &GraphRights) -> Result<()> {
    match target {
        GraphTarget::NamedNode(iri) => rights.require_write(iri),
        GraphTarget::DefaultGraph => rights.require_write(GraphNameRef::DefaultGraph),
        _ if !rights.write.covers_named(&rights.read) => Err(Error::Forbidden(
            "this token may not write to all the graphs that it reads, so nothing was changed; name the graphs to \
             clear or drop"
                .into(),
        )),
        GraphTarget::AllGraphs if rights.read.allows_default() => {
            rights.require_write(GraphNameRef::DefaultGraph)
        }
        GraphTarget::AllGraphs | GraphTarget::NamedGraphs => Ok(()),
    }
}

/// The named graphs among `allowed`, unless only the store can list them.
pub(super) fn listed_names(allowed: &AllowedGraphs) -> Option<Vec<NamedNodeRef<'_>>> {
    let mut names = Vec::new();
    for rule in allowed.rules()? {
        match rule {
            GraphRule::Default => {}
            GraphRule::Iri(iri) => names.push(NamedNodeRef::new_unchecked(iri)),
            GraphRule::Prefix(_) => return None,
        }
    }
    Some(names)
}

/// The parser's name of a graph, as rights take it.
pub fn graph_name(graph: &GraphName) -> GraphNameRef<'_> {
    match graph {
        GraphName::NamedNode(iri) => iri.into(),
        GraphName::DefaultGraph => GraphNameRef::DefaultGraph,
    }
}

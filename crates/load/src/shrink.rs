//! Keeps a part of a release from replacing a whole graph.
//!
//! A file or a pipe that ends between two statements looks whole. Only its size gives it away, beside the graph's. The
//! graph is counted before each try to commit, and the log takes the commit only if it cannot have outgrown the release
//! since.

use hexad_log::SizeBound;
use hexad_model::{Error, Result};
use hexad_node::load::{CountTriples, KEPT_PERCENT_MIN, ReadCommit};

use crate::cluster::Cluster;
use crate::settings::Settings;

/// Why a load counts again.
pub(crate) const MAY_HAVE_GROWN: &str = "the graph may have outgrown the release since it was counted";

/// Fails if a release of `release_triples` distinct triples is too small to replace its graph. Otherwise gives the bound
/// that its commit must carry, if it needs one.
pub(crate) fn check(
    cluster: &Cluster,
    settings: &Settings,
    release_triples: u64,
) -> Result<Option<SizeBound>> {
    let Some(graph) = settings.graph.as_ref().filter(|_| settings.refuses_shrinking) else { return Ok(None) };
    let snapshot = cluster.ask_anyone(&ReadCommit)?;
    let triples = cluster.ask_anyone(&CountTriples { graph_iri: graph.as_str().into() }).map_err(|error| {
        Error::Unavailable(format!(
            "cannot count the triples of {graph}: {error}. Try again, or add --allow-shrink if the release is known \
             to be whole"
        ))
    })?;
    let triples_max = release_triples * 100 / KEPT_PERCENT_MIN;
    if triples > triples_max {
        return Err(Error::Invalid(format!(
            "the release has {release_triples} distinct triples, which is under {KEPT_PERCENT_MIN}% of the \
             {triples} in {graph}. It may be cut short, or lack a file. If the graph is meant to shrink, add \
             --allow-shrink"
        )));
    }
    Ok(Some(SizeBound { snapshot, triples, triples_max }))
}

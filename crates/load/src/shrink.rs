//! Keeps a part of a release from replacing a whole graph.
//!
//! A file or a pipe that ends between two statements looks whole. Only its size gives it away, beside the graph's.

use hexad_model::{Error, Result};
use hexad_node::load::{CountTriples, UNGUARDED_TRIPLES_MAX};

use crate::cluster::Cluster;
use crate::settings::Settings;

const KEPT_PERCENT_MIN: u64 = 90;

/// Fails if a release of `release_triples` distinct triples is too small to replace its graph.
///
/// Call it just before every try to commit, since writers and other loads may fill the graph until then.
pub(crate) fn check(cluster: &Cluster, settings: &Settings, release_triples: u64) -> Result<()> {
    let Some(graph) = settings.graph.as_ref().filter(|_| settings.refuses_shrinking) else { return Ok(()) };
    let graph_triples = cluster.ask_anyone(&CountTriples { graph_iri: graph.as_str().into() }).map_err(|error| {
        Error::Unavailable(format!(
            "cannot count the triples of {graph}: {error}. Try again, or add --allow-shrink if the release is known \
             to be whole"
        ))
    })?;
    if graph_triples > UNGUARDED_TRIPLES_MAX && release_triples * 100 < graph_triples * KEPT_PERCENT_MIN {
        return Err(Error::Invalid(format!(
            "the release has {release_triples} distinct triples, which is under {KEPT_PERCENT_MIN}% of the \
             {graph_triples} in {graph}. It may be cut short, or lack a file. If the graph is meant to shrink, add \
             --allow-shrink"
        )));
    }
    Ok(())
}

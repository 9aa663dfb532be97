//! Reads edges into memory, for a later stage on the same shard.

use std::sync::Arc;

use async_stream::try_stream;
use futures::TryStreamExt;
use hexad_model::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::budget::Grant;
use crate::graph::{Adjacency, Condensation, EdgeLists, JoinOrder, Meter, Numbering, Tries, choose_order};
use crate::operator::{Rows, Site};
use crate::physical::{Load, Purpose, ShardIndex, number_of};
use crate::rows::{Batch, Notes};

/// Memory is reserved for this many edges at a time, each of which might bring two new nodes.
const PIECE_EDGES: usize = 2 << 10;

/// A shard's word that it holds the graph. It travels as the note of the one row that [`Load`] gives.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Loaded {
    pub shard: ShardIndex,
    /// Of its node.
    pub cores: usize,
    /// For a join.
    pub order: Option<JoinOrder>,
}

impl Loaded {
    pub fn decode(note: &[u8]) -> Result<Self> {
        postcard::from_bytes(note)
            .map_err(|error| Error::Internal(format!("a report on a graph does not decode: {error}")))
    }

    fn as_row(&self) -> Batch {
        let mut notes = Notes::default();
        notes.push(&postcard::to_stdvec(self).expect("it is plain data"));
        Batch { notes: Some(notes), ..Batch::blank(1) }
    }
}

/// Gives no row if there is no room for the graph.
pub(super) fn load<'a>(site: &'a dyn Site, load: &'a Load, input: Rows<'a>) -> Rows<'a> {
    Box::pin(try_stream! {
        let (mut grant, mut meter) = (site.grant(), Meter::new(site));
        let Some((numbering, mut relations)) = read_edges(load, input, &mut grant, &mut meter).await? else { return };
        let (state, key, env) = (site.graphs(), (load.graph, site.scope().shard), site.env());
        let order = match &load.purpose {
            Purpose::Closure => {
                let adjacency = Adjacency::new(numbering.len(), relations.remove(0), &mut meter).await?;
                let condensation = Condensation::new(numbering, adjacency, &mut meter).await?;
                state.condensations.lock().insert(key, (condensation, grant));
                None
            }
            Purpose::Join { shape, .. } => {
                let tries = Tries::new(shape.clone(), numbering.ids, relations, &mut meter).await?;
                let order = choose_order(&tries, &mut meter).await?;
                state.tries.lock().insert(key, (Arc::new((tries, grant)), 0));
                Some(order)
            }
        };
        yield Loaded { shard: site.scope().shard, cores: env.cpu.cores(), order }.as_row();
    })
}

/// Numbers the nodes, and collects the edges of each relation. `grant` then also covers what will be built of them.
async fn read_edges(
    load: &Load,
    mut input: Rows<'_>,
    grant: &mut Grant,
    meter: &mut Meter<'_>,
) -> Result<Option<(Numbering, Vec<EdgeLists>)>> {
    let (relations, relation_var, node_bytes, edge_bytes) = match &load.purpose {
        Purpose::Closure => (1, None, Condensation::NODE_BYTES_MAX, Condensation::EDGE_BYTES_MAX),
        Purpose::Join { relation, shape } => {
            (shape.relations, Some(*relation), Tries::node_bytes_max(shape), Tries::EDGE_BYTES_MAX)
        }
    };
    let mut relations: Vec<EdgeLists> = (0..relations).map(|_| EdgeLists::default()).collect();
    let (mut numbering, mut edges) = (Numbering::default(), 0);
    while let Some(batch) = input.try_next().await? {
        let (sources, targets) = (batch.column(load.from), batch.column(load.to));
        let tags = relation_var.map(|var| batch.column(var));
        for start in (0..batch.len).step_by(PIECE_EDGES) {
            let rows = start..batch.len.min(start + PIECE_EDGES);
            edges += rows.len();
            let nodes_max = numbering.len() + 2 * rows.len();
            if !grant.try_reserve_spillable(
                nodes_max * (Numbering::NODE_BYTES_MAX + node_bytes) + edges * edge_bytes,
            ) {
                return Ok(None);
            }
            meter.charge(8 * rows.len()).await?;
            for row in rows {
                let relation = tags.as_ref().map_or(0, |tags| number_of(tags[row]) as usize);
                relations[relation].push(numbering.insert_edge(sources[row], targets[row]));
            }
        }
    }
    Ok(Some((numbering, relations)))
}

//! Reads edges into memory, for a later stage on the same shard.

use async_stream::try_stream;
use futures::TryStreamExt;
use hexad_model::{Error, Result};
use hexad_plan::Var;
use serde::{Deserialize, Serialize};

use crate::graph::{Adjacency, Condensation, EdgeLists, Meter, Numbering};
use crate::operator::Rows;
use crate::protocol::{RelationId, ShardIndex};
use crate::rows::{Batch, Notes};
use crate::worker::Context;

/// Memory is reserved for this many edges at a time, each of which might bring two new nodes.
const PIECE_EDGES: usize = 2 << 10;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Load {
    /// Names the graph.
    pub graph: RelationId,
    pub from: Var,
    pub to: Var,
}

/// A shard's word that it holds the graph. It travels as the note of the one row that [`Load`] gives.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Loaded {
    pub shard: ShardIndex,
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
pub(super) fn load<'a>(context: &'a Context, load: &'a Load, mut input: Rows<'a>) -> Rows<'a> {
    Box::pin(try_stream! {
        let (mut grant, mut meter) = (context.grant(), Meter::new(context));
        let (mut numbering, mut edges, mut edge_count) = (Numbering::default(), EdgeLists::default(), 0);
        while let Some(batch) = input.try_next().await? {
            let (sources, targets) = (batch.column(load.from), batch.column(load.to));
            for (sources, targets) in sources.chunks(PIECE_EDGES).zip(targets.chunks(PIECE_EDGES)) {
                edge_count += sources.len();
                let nodes_max = numbering.len() + 2 * sources.len();
                let bytes = nodes_max * (Numbering::NODE_BYTES_MAX + Condensation::NODE_BYTES_MAX)
                    + edge_count * Condensation::EDGE_BYTES_MAX;
                if !grant.try_reserve_spillable(bytes) {
                    return;
                }
                for (&from, &to) in sources.iter().zip(targets) {
                    edges.push(numbering.insert(from), numbering.insert(to));
                }
                meter.charge(8 * sources.len()).await?;
            }
        }
        let adjacency = Adjacency::new(numbering.len(), edges, &mut meter).await?;
        let condensation = Condensation::new(numbering, adjacency, &mut meter).await?;
        context.state.make_lasting();
        context.state.graphs.condensations.lock().insert((load.graph, context.shard), (condensation, grant));
        yield Loaded { shard: context.shard }.as_row();
    })
}

//! Runs one part of a [multiway join](crate::graph::Multiway), over relations that this shard has loaded.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use async_stream::try_stream;
use futures::TryStreamExt;
use hexad_model::Result;

use crate::budget::Grant;
use crate::graph::{Meter, Multiway, Part, Tries};
use crate::operator::{Rows, Site};
use crate::physical::{Intersect, number_of};
use crate::rows::Batch;

/// The join goes on for this many steps between two looks at the clock.
const RUN_STEPS: usize = 32 << 10;
/// Batches this large stay in the processor's cache on their way to the next operator.
const BATCH_ROWS: usize = 4 << 10;

pub(super) fn intersect<'a>(
    site: &'a dyn Site,
    join: &'a Intersect,
    mut input: Rows<'a>,
) -> Result<Rows<'a>> {
    let loaded = claim(site, join)?;
    Ok(Box::pin(try_stream! {
        let (tries, mut meter, mut grant) = (&loaded.0, Meter::new(site), site.grant());
        let (needed_bytes, counts_bytes) = Multiway::bytes_for(tries, &join.order);
        let may_remember = grant.try_reserve_spillable(needed_bytes + counts_bytes);
        if !may_remember {
            grant.reserve_required(needed_bytes, "a multiway join")?;
        }
        while let Some(parts) = input.try_next().await? {
            for &number in parts.column(join.part).iter() {
                let part = Part { number: number_of(number), of: join.parts };
                let mut multiway = Multiway::new(tries, &join.order, part, may_remember);
                let (mut solutions, mut is_done) = (multiway.no_solutions(), false);
                while !is_done {
                    let rows_max = site.batch_rows(BATCH_ROWS).min(BATCH_ROWS);
                    let steps = multiway.run(&mut solutions, rows_max, RUN_STEPS)?;
                    meter.charge(steps.unwrap_or(RUN_STEPS)).await?;
                    let len = solutions.columns[0].len();
                    is_done = steps.is_none();
                    if len >= rows_max || is_done {
                        let full = std::mem::replace(&mut solutions, multiway.no_solutions());
                        let columns = join.order.iter().zip(join.vars.iter().copied().zip(full.columns));
                        let columns = columns.filter(|(var, _)| tries.shape.is_read[**var]).map(|(_, column)| column);
                        let weights = Some(full.weights).filter(|weights| tries.shape.counted && !weights.is_empty());
                        site.pace(len).await?;
                        yield Batch { weights, ..Batch::blank(len).bind(columns) };
                    }
                }
            }
        }
    }))
}

fn claim(site: &dyn Site, join: &Intersect) -> Result<Arc<(Tries, Grant)>> {
    let mut all = site.graphs().tries.lock();
    let Entry::Occupied(mut entry) = all.entry((join.graph, site.scope().shard)) else {
        return Err(super::lost(site));
    };
    let (tries, claims) = entry.get_mut();
    *claims += 1;
    Ok(if *claims == join.tasks { entry.remove().0 } else { tries.clone() })
}

//! The rows that a search among the shards has reached on this one, in memory while they fit and on disk after that.
//!
//! Once the set is on disk, a row cannot be looked up as it arrives. Instead a round's rows are cut by the same hash
//! as the set, and each part of them is compared with its part of the set in one pass. This is *delayed duplicate
//! detection* (Korf, 2004).

use std::sync::Arc;

use async_stream::try_stream;
use futures::TryStreamExt;
use hexad_model::Result;
use hexad_plan::Var;

use crate::budget::Grant;
use crate::operator::feed::Batches;
use crate::operator::parts::Parts;
use crate::operator::{Rows, Site, paced, read};
use crate::physical::RelationId;
use crate::rows::{Buffer, SievedTable, Table};

pub(super) enum Visited {
    InMemory(Table, Grant),
    /// As [`Parts`] cuts them.
    OnDisk(Vec<Arc<Buffer>>),
}

pub(super) fn unseen<'a>(
    site: &'a dyn Site,
    set: RelationId,
    vars: &'a [Var],
    mut input: Rows<'a>,
) -> Rows<'a> {
    // The set exists from now on, even if no row comes.
    let new = || Arc::new(Visited::InMemory(Table::new(vars), site.grant()).into());
    let visited = site.graphs().visited.lock().entry((set, site.scope().shard)).or_insert_with(new).clone();
    Box::pin(try_stream! {
        // The branches of a stage take turns.
        let mut visited = visited.lock().await;
        let mut arrivals = None;
        while let Some(batch) = input.try_next().await? {
            if let Visited::InMemory(table, grant) = &mut *visited {
                if grant.try_reserve_spillable(table.bytes_with(batch.len)) {
                    let before = table.len();
                    table.insert(&batch);
                    yield table.keys(before..table.len());
                    continue;
                }
                let mut parts = Parts::new(site, vars, 0);
                for batch in keys_of(site, table) {
                    parts.push(batch?)?;
                    site.pace(0).await?;
                }
                *visited = Visited::OnDisk(parts.finish());
            }
            arrivals.get_or_insert_with(|| Parts::new(site, vars, 0)).push(batch)?;
        }
        if let (Visited::OnDisk(parts), Some(arrivals)) = (&mut *visited, arrivals) {
            for (known, arrivals) in parts.iter_mut().zip(arrivals.finish()) {
                for await batch in add_to_part(site, vars, known, paced(site, read(site, arrivals))) {
                    yield batch?;
                }
            }
        }
    })
}

/// Adds to `known` the `arrivals` that it lacks, and gives them. It is read once for each tableful of arrivals.
fn add_to_part<'a>(
    site: &'a dyn Site,
    vars: &'a [Var],
    known: &'a mut Arc<Buffer>,
    arrivals: Rows<'a>,
) -> Rows<'a> {
    let mut arrivals = arrivals.try_filter(|batch| std::future::ready(!batch.is_empty()));
    Box::pin(try_stream! {
        let mut grant = site.grant();
        let mut next = arrivals.try_next().await?;
        while next.is_some() {
            // The task's own memory covers one batch. Twice a table's size covers its sieve and a copy of its keys.
            let mut table = Table::new(vars);
            while let Some(batch) =
                next.take_if(|batch| table.len() == 0 || grant.try_reserve_spillable(2 * table.bytes_with(batch.len)))
            {
                table.insert(&batch);
                next = arrivals.try_next().await?;
            }
            let (candidates, mut is_known) = (table.keys(0..table.len()), vec![false; table.len()]);
            let table = SievedTable::new(table);
            for batch in known.clone().read() {
                let batch = batch?;
                table.find(&batch).into_iter().for_each(|(_, number)| is_known[number as usize] = true);
                site.pace(batch.len).await?;
            }
            for batch in candidates.filter(|row| !is_known[row]).chunks(site.batch_rows(0)) {
                Arc::get_mut(known).expect("its reader has been dropped").push_to_disk(&batch)?;
                yield batch;
            }
        }
    })
}

/// All that [`unseen`] has let through on this shard. The set is used up.
pub(crate) fn read_visited(site: &dyn Site, set: RelationId) -> Result<Rows<'_>> {
    let visited = super::take(site, &site.graphs().visited, set)?;
    Ok(Box::pin(try_stream! {
        match &mut *visited.lock().await {
            Visited::InMemory(table, _) => {
                for await batch in paced(site, keys_of(site, table)) {
                    yield batch?;
                }
            }
            Visited::OnDisk(parts) => {
                for part in std::mem::take(parts) {
                    for await batch in paced(site, read(site, part)) {
                        yield batch?;
                    }
                }
            }
        }
    }))
}

fn keys_of(site: &dyn Site, table: &Table) -> impl Batches {
    let step = site.batch_rows(table.len());
    (0..table.len()).step_by(step).map(move |start| {
        let batch = table.keys(start..table.len().min(start + step));
        site.spend(batch.len);
        Ok(batch)
    })
}

//! Follows paths of any length from each row's node, in a graph that this shard has loaded.

use async_stream::try_stream;
use futures::TryStreamExt;
use hexad_model::{Id, Result};

use crate::graph::{Condensation, Counters, Mask, Meter, Node, Search};
use crate::operator::{Rows, Site};
use crate::physical::{End, Reach};
use crate::rows::Batch;

pub(super) fn reach<'a>(site: &'a dyn Site, reach: &'a Reach, mut input: Rows<'a>) -> Result<Rows<'a>> {
    let loaded = super::take(site, &site.graphs().condensations, reach.graph)?;
    Ok(Box::pin(try_stream! {
        let (graph, _grant) = loaded;
        let (mut search, mut meter) = (Search::new(&graph, reach.zero_steps), Meter::new(site));
        let mut output = Output { reach, origins: Vec::new(), ends: Vec::new(), weights: Vec::new() };
        let mut rows_max = site.batch_rows(0);
        while let Some(batch) = input.try_next().await? {
            let origins = origins_to_search(&graph, &batch.column(reach.origin), &mut output);
            meter.charge(16 * batch.len).await?;
            // Origins of one component share a bit.
            let groups: Vec<&[(Node, Id)]> = origins.chunk_by(|a, b| a.0 == b.0).collect();
            for groups in groups.chunks(Mask::BITS as usize) {
                search.start(groups.iter().map(|group| group[0].0));
                let mut counters = Counters::default();
                while let Some((component, mut mask)) = search.next() {
                    meter.charge(8 + graph.successors.of(component).len()).await?;
                    let members = graph.members.of(component);
                    if reach.end == End::Count {
                        counters.add(mask, members.len());
                        continue;
                    }
                    while mask != 0 {
                        for &(_, origin) in groups[mask.trailing_zeros() as usize] {
                            for members in members.chunks(rows_max) {
                                output.ends.extend(members.iter().map(|&node| graph.numbering.ids[node as usize]));
                                output.origins.resize(output.ends.len(), origin);
                                if output.origins.len() >= rows_max {
                                    site.pace(output.origins.len()).await?;
                                    yield output.take();
                                    rows_max = site.batch_rows(2 * rows_max);
                                }
                            }
                        }
                        mask &= mask - 1;
                    }
                }
                for (bit, group) in groups.iter().enumerate().filter(|_| reach.end == End::Count) {
                    let count = counters.get(bit);
                    for &(_, origin) in group.iter().filter(|_| count > 0) {
                        output.origins.push(origin);
                        output.weights.push(count);
                    }
                }
            }
            yield output.take();
        }
    }))
}

/// Gives the origins that need a search, each after its component, sorted. The rows of the others go to `output`.
fn origins_to_search(graph: &Condensation, origins: &[Id], output: &mut Output<'_>) -> Vec<(Node, Id)> {
    let (Reach { end, zero_steps, .. }, mut left) = (output.reach.clone(), Vec::new());
    for &origin in origins {
        match graph.numbering.get(origin).map(|node| graph.component_of[node as usize]) {
            Some(component) if end != End::Origin => left.push((component, origin)),
            Some(component) if graph.is_cyclic[component as usize] => output.push_loop(origin),
            _ if zero_steps => output.push_loop(origin),
            _ => {}
        }
    }
    left.sort_unstable_by_key(|&(component, _)| component);
    left
}

/// The rows that have not been passed on yet. Only the columns that [`Reach::end`] calls for are filled.
struct Output<'a> {
    reach: &'a Reach,
    origins: Vec<Id>,
    ends: Vec<Id>,
    weights: Vec<u64>,
}

impl Output<'_> {
    /// Adds the path from `origin` to itself.
    fn push_loop(&mut self, origin: Id) {
        self.origins.push(origin);
        match self.reach.end {
            End::Bind(_) => self.ends.push(origin),
            End::Count => self.weights.push(1),
            End::Origin => {}
        }
    }

    fn take(&mut self) -> Batch {
        let origins = std::mem::take(&mut self.origins);
        let batch = Batch::blank(origins.len()).bind([(self.reach.origin, origins)]);
        match self.reach.end {
            End::Bind(var) => batch.bind([(var, std::mem::take(&mut self.ends))]),
            End::Count => Batch { weights: Some(std::mem::take(&mut self.weights)), ..batch },
            End::Origin => batch,
        }
    }
}

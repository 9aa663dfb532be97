//! Reading the whole graph from replicas, and checking what must hold of any snapshot.

use std::collections::{BTreeMap, BTreeSet};

use hexad_model::{Commit, HubState, Id, Layout, Order, Quad, Result, ShardId, Side, TermList};
use hexad_store::{Matches, Snapshot};

pub type Triple = [String; 3];

/// The graph at `at`, from one snapshot of each of the layout's shards.
pub fn read_graph(layout: &Layout, at: Commit, snapshots: &[Snapshot]) -> Result<BTreeSet<Triple>> {
    let mut by_order: BTreeMap<Order, Vec<Quad>> = BTreeMap::new();
    for (snapshot, order) in snapshots.iter().flat_map(|snapshot| Order::ALL.map(|order| (snapshot, order))) {
        for quad in quads_of(snapshot, order)? {
            assert!(
                belongs(layout, at, snapshot.shard(), order.side(), quad),
                "at commit {at}, {order:?} of shard {} holds {quad:?}, which is not its own",
                snapshot.shard()
            );
            by_order.entry(order).or_default().push(quad);
        }
    }
    by_order.values_mut().for_each(|quads| quads.sort());
    let quads = by_order.get(&Order::Spo).cloned().unwrap_or_default();
    for order in Order::ALL {
        assert!(*by_order.entry(order).or_default() == quads, "at commit {at}, {order:?} differs from Spo");
    }

    let term = |id: Id| -> Result<String> {
        let (snapshot, mut terms) = (&snapshots[layout.placement.index_of(id.bucket())], TermList::default());
        snapshot.terms_of(&[id], &mut terms)?;
        assert_eq!(snapshot.ids_of(&terms, &layout.bands)?, [Some(id)], "a term has one id");
        Ok(terms.get(0).encoded().to_owned())
    };
    let ids: BTreeSet<Id> =
        quads.iter().flat_map(|quad| [quad.subject, quad.predicate, quad.object]).collect();
    let terms = ids.into_iter().map(|id| Ok((id, term(id)?))).collect::<Result<BTreeMap<_, _>>>()?;
    Ok(quads
        .iter()
        .map(|quad| [quad.subject, quad.predicate, quad.object].map(|id| terms[&id].clone()))
        .collect())
}

fn belongs(layout: &Layout, at: Commit, shard: ShardId, side: Side, quad: Quad) -> bool {
    let [has_subject, has_object] = [quad.subject, quad.object].map(|id| shard.contains(id.bucket()));
    match (side, layout.hubs.state(quad.object, at)) {
        (Side::Subject, _) | (_, HubState::Spread) => has_subject,
        (_, HubState::Plain) => has_object,
        (_, HubState::Spreading) => has_subject || has_object,
    }
}

fn quads_of(snapshot: &Snapshot, order: Order) -> Result<Vec<Quad>> {
    let mut scan = snapshot.scan(order, 0, vec![[Id::UNBOUND; 3]]);
    let (mut matches, mut quads) = (Matches::default(), Vec::new());
    while scan.next(&mut matches, 4096)? {
        let keys = (0..matches.len()).map(|row| matches.columns.each_ref().map(|column| column[row]));
        quads.extend(keys.map(|key| order.quad(key)));
    }
    Ok(quads)
}

//! What clients have had acknowledged that is no write, and so shows only in the layout.
//!
//! A recovery and its undoing each choose one history over another. Both name here what the choice takes back.

use std::collections::{BTreeMap, BTreeSet};

use hexad_model::{Commit, Layout};

/// What was ordered in the history of `dropped`, and does not hold in that of `kept`. They part after the commit `shared`.
pub(super) fn dropped_orders(kept: &Layout, dropped: &Layout, shared: Commit) -> Vec<String> {
    let Layout {
        tokens,
        access,
        timeline,
        prefixes,
        bands,
        purge,
        format,
        // The cluster's own bookkeeping, and its shape, which a recovery is there to change.
        version: _,
        placement: _,
        hubs: _,
        awaits_second_zone: _,
        retired: _,
        // No open load has been acknowledged.
        loads: _,
        // These are carried over: see `rights`.
        revoked: _,
        is_protected: _,
    } = dropped;
    let mut orders = Vec::new();
    orders.extend(
        changed(&kept.tokens, tokens).map(|(name, change)| format!("the {change} of the token {name}")),
    );
    if kept.access.clone().unwrap_or_default() != access.clone().unwrap_or_default() {
        orders.push("the change of the first token or the anonymous role".to_owned());
    }
    // The other history never had the snapshots of later tags, so nobody has deleted those there.
    let mut kept_tags = kept.timeline.tags().clone();
    kept_tags.retain(|_, commit| *commit <= shared);
    orders.extend(
        changed(&kept_tags, timeline.tags()).map(|(name, change)| format!("the {change} of the tag {name}")),
    );
    orders.extend(
        changed(&kept.prefixes.0, &prefixes.0)
            .map(|(name, change)| format!("the {change} of the prefix {name}:")),
    );
    if !kept.bands.are_like(bands.list()) {
        orders.push("the setting of bands".to_owned());
    }
    if purge.began_at > shared && purge.began_at != kept.purge.recovered(shared).began_at {
        orders.push("a purge".to_owned());
    }
    if *format > kept.format {
        orders.push(format!("the upgrade to format {format} (run `hexad cluster upgrade` again afterwards)"));
    }
    orders
}

/// The names whose values differ, each with what has been done to it.
fn changed<'a, V: PartialEq>(
    before: &'a BTreeMap<String, V>,
    after: &'a BTreeMap<String, V>,
) -> impl Iterator<Item = (&'a String, &'static str)> {
    let names = BTreeSet::from_iter(before.keys().chain(after.keys()));
    names.into_iter().filter_map(|name| match (before.get(name), after.get(name)) {
        (None, _) => Some((name, "creation")),
        (_, None) => Some((name, "removal")),
        (before, after) => (before != after).then_some((name, "change")),
    })
}

#[cfg(test)]
mod tests {
    use hexad_model::{BUCKETS, Format, Placement, Shard, ShardId};

    use super::*;

    #[test]
    fn an_upgrade_that_is_taken_back_is_named() {
        let shard = Shard { id: ShardId { start: 0, end: BUCKETS as u16 }, replicas: Vec::new() };
        let layout = Layout::new(1, Placement::new(Vec::new(), vec![shard]));
        let [old, new] = [Format::V15, Format::V16].map(|format| Layout { format, ..layout.clone() });
        assert!(dropped_orders(&old, &new, 1)[0].contains("format 16"));
        assert!(dropped_orders(&new, &old, 1).is_empty());
    }
}

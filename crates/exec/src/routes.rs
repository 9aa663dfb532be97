//! How an attempt's shards and replicas are written on the wire.
//!
//! Every task carries them. Written plainly they take five bytes a shard, so a stage on every shard sends
//! bytes in proportion to the square of their number: with 100 shards, more than a thin hop's rows. But shards
//! are nearly always equal, and a zone's nodes evenly numbered, so only the exceptions need to be written.

use hexad_model::{BUCKETS, Bucket, NodeId, ShardId};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
struct Packed {
    /// Each shard's number of buckets, unless they are shared out equally.
    widths: Option<Vec<Bucket>>,
    /// The step from each node's number to the next, and how often it repeats.
    steps: Vec<(i32, u16)>,
}

/// Those between the bounds `index * BUCKETS / shards`. Every task computes them, so it is done without dividing for each.
fn equal_widths(shards: usize) -> impl Iterator<Item = Bucket> {
    let (width, spare, mut owed) = (BUCKETS / shards.max(1), BUCKETS % shards.max(1), 0);
    (0..shards).map(move |_| {
        let is_wider = owed + spare >= shards;
        owed = owed + spare - if is_wider { shards } else { 0 };
        (width + usize::from(is_wider)) as Bucket
    })
}

/// Whether the shards share the buckets equally.
pub(crate) fn are_even(routes: &[(ShardId, NodeId)]) -> bool {
    routes.iter().map(|(shard, _)| shard.end - shard.start).eq(equal_widths(routes.len()))
}

pub(crate) fn serialize<S: Serializer>(
    routes: &[(ShardId, NodeId)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let widths = || routes.iter().map(|(shard, _)| shard.end - shard.start);
    let (mut steps, mut previous) = (Vec::new(), 0);
    for &(_, node) in routes {
        let step = node.wrapping_sub(std::mem::replace(&mut previous, node)).cast_signed();
        match steps.last_mut() {
            Some((last, times)) if *last == step => *times += 1,
            _ => steps.push((step, 1)),
        }
    }
    Packed { widths: (!are_even(routes)).then(|| widths().collect()), steps }.serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<(ShardId, NodeId)>, D::Error> {
    let Packed { widths, steps } = Packed::deserialize(deserializer)?;
    let count: usize = steps.iter().map(|&(_, times)| usize::from(times)).sum();
    let (mut routes, mut covered) = (Vec::with_capacity(count.min(BUCKETS)), 0);
    let mut add = |width: Bucket| {
        let start = covered as Bucket;
        covered += usize::from(width);
        routes.push((ShardId { start, end: covered as Bucket }, 0));
    };
    match widths {
        Some(widths) => widths.into_iter().for_each(add),
        None => equal_widths(count.min(BUCKETS)).for_each(&mut add),
    }
    if routes.len() != count || covered != BUCKETS {
        return Err(D::Error::custom("the routes do not cover every bucket once"));
    }
    let steps = steps.into_iter().flat_map(|(step, times)| std::iter::repeat_n(step, times.into()));
    let mut node: NodeId = 0;
    for (route, step) in routes.iter_mut().zip(steps) {
        node = node.wrapping_add_signed(step);
        route.1 = node;
    }
    Ok(routes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Routes(#[serde(with = "super")] Vec<(ShardId, NodeId)>);

    fn size_after_round_trip(routes: &Routes) -> usize {
        let bytes = postcard::to_stdvec(routes).unwrap();
        assert_eq!(&postcard::from_bytes::<Routes>(&bytes).unwrap(), routes);
        bytes.len()
    }

    #[test]
    fn regular_routes_are_short_and_irregular_ones_survive() {
        let boundary = |index: u32| (index as usize * BUCKETS / 333) as Bucket;
        let route = |index| (ShardId { start: boundary(index), end: boundary(index + 1) }, 3 * index + 2);
        let mut routes = Routes((0..333).map(route).collect());
        assert!(size_after_round_trip(&routes) < 10);
        routes.0[100].1 = NodeId::MAX;
        assert!(size_after_round_trip(&routes) < 20);
        let [low, high] = routes.0[0].0.halves().unwrap();
        routes.0.splice(..1, [(low, 900), (high, 0)]);
        size_after_round_trip(&routes);

        routes.0.pop();
        assert!(postcard::from_bytes::<Routes>(&postcard::to_stdvec(&routes).unwrap()).is_err());
    }
}

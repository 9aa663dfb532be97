//! Terms are numbered a partition at a time: a few buckets of one shard, whose distinct terms fit in memory.

use hexad_model::{BUCKETS, Bucket, Placement, ShardId};

/// So a thread holds a 256th of a load's distinct terms: about 100 MB for two billion triples.
const BUCKETS_PER_PARTITION: usize = 16;

pub(crate) struct Partitions {
    of_bucket: Vec<u16>,
}

impl Partitions {
    pub fn new(placement: &Placement) -> Self {
        let ends = placement.shards().iter().flat_map(|shard| {
            let starts = (shard.id.start..shard.id.end).step_by(BUCKETS_PER_PARTITION);
            starts.map(|start| shard.id.end.min(start + BUCKETS_PER_PARTITION as Bucket))
        });
        let mut of_bucket = Vec::with_capacity(BUCKETS);
        (0..).zip(ends).for_each(|(partition, end)| of_bucket.resize(usize::from(end), partition));
        Self { of_bucket }
    }

    pub fn count(&self) -> usize {
        self.of(BUCKETS as Bucket - 1) + 1
    }

    #[inline]
    pub fn of(&self, bucket: Bucket) -> usize {
        usize::from(self.of_bucket[usize::from(bucket)])
    }

    pub fn count_in(&self, shard: ShardId) -> usize {
        self.of(shard.end - 1) - self.of(shard.start) + 1
    }
}

//! Terms are numbered a partition at a time: a few buckets of one shard, whose distinct terms fit in memory.

use hexad_model::{BUCKETS, Bands, Bucket, Error, Layout, Result, ShardId};

/// So a thread holds at most a 256th of a load's distinct terms: about 100 MB for two billion triples.
const BUCKETS_PER_PARTITION_MAX: Bucket = 16;

pub(crate) struct Partitions {
    /// Those of the cluster, when the load began to read.
    pub bands: Bands,
    of_bucket: Vec<u16>,
}

impl Partitions {
    /// Shards may split while the input is read. So they are cut as splits would cut them, and at least once.
    pub fn new(layout: &Layout) -> Self {
        fn cut(range: ShardId, is_whole_shard: bool, ends: &mut Vec<Bucket>) {
            match range.halves() {
                Some(halves) if is_whole_shard || range.end - range.start > BUCKETS_PER_PARTITION_MAX => {
                    halves.into_iter().for_each(|half| cut(half, false, ends));
                }
                _ => ends.push(range.end),
            }
        }
        let mut ends = Vec::new();
        layout.placement.shards().iter().for_each(|shard| cut(shard.id, true, &mut ends));
        let mut of_bucket = Vec::with_capacity(BUCKETS);
        (0..).zip(ends).for_each(|(partition, end)| of_bucket.resize(usize::from(end), partition));
        Self { bands: layout.bands.clone(), of_bucket }
    }

    /// Fails if some partition lies in two shards of `layout`, or the terms now have other buckets.
    pub fn check_fit(&self, layout: &Layout) -> Result<()> {
        if !layout.bands.are_like(self.bands.list()) {
            return Err(Error::Unavailable("bands were set while the input was read; load it again".into()));
        }
        let mut starts = layout.placement.shards().iter().map(|shard| shard.id.start).skip(1);
        if starts.any(|start| self.of(start - 1) == self.of(start)) {
            return Err(Error::Unavailable(
                "a shard split several times while the input was read; load it again".into(),
            ));
        }
        Ok(())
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

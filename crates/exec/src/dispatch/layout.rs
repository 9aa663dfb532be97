//! The cluster's layout at one attempt's snapshot, without its members and replicas.

use std::sync::Arc;

use hexad_model::{Bucket, Commit, CommitNumber, Format, Hubs, Id, Layout};

use crate::physical::ShardIndex;

pub(crate) struct ShardLayout {
    whole: Arc<Layout>,
    pub hubs: Arc<Hubs>,
    pub format: Format,
    pub commit: Commit,
    /// For rows that could be anywhere: the entry node's own shard, if it has one.
    pub near_shard: ShardIndex,
}

impl ShardLayout {
    pub(super) fn new(whole: &Arc<Layout>, commit: Commit, near_shard: ShardIndex) -> Self {
        Self { whole: whole.clone(), hubs: whole.hubs.clone(), format: whole.format, commit, near_shard }
    }

    pub fn shards(&self) -> usize {
        self.whole.placement.shards().len()
    }

    pub fn home(&self, id: Id) -> ShardIndex {
        self.owner(id.bucket())
    }

    pub fn owner(&self, bucket: Bucket) -> ShardIndex {
        self.whole.placement.index_of(bucket) as ShardIndex
    }

    /// Its part of all buckets.
    pub fn share(&self, shard: ShardIndex) -> f64 {
        self.whole.placement.shards()[usize::from(shard)].id.share()
    }

    /// Whether one shard is no fair sample of all.
    pub fn needs_census(&self) -> bool {
        !self.whole.bands.is_empty() && self.shards() > 1
    }

    /// The number by which clients know the commit.
    pub fn commit_number(&self) -> CommitNumber {
        self.whole.timeline.number_of(self.commit)
    }
}

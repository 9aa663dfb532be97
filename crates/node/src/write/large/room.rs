//! The part of a node's disk that a large write may take, for its lists, its sorts and its staged files together.

use std::sync::Arc;

use hexad_model::{Error, Result};
use hexad_runtime::{Disk, DiskQuota};

use crate::Replicas;

/// A large write leaves this much of the disk to the log and the shards.
pub(super) const FREE_BYTES_MIN: u64 = 256 << 20;

pub(super) struct Room {
    /// All of the write's files go through this.
    pub disk: Disk,
    quota: Arc<DiskQuota>,
    /// `spill_bytes_max`, if that is the limit and not the free room.
    setting: Option<u64>,
    replicas: Replicas,
}

impl Room {
    /// This blocks.
    pub fn measure(disk: &Disk, bytes_max: u64, replicas: Replicas) -> Result<Self> {
        let free_bytes = disk.free_bytes()?.saturating_sub(FREE_BYTES_MIN);
        let setting = (bytes_max <= free_bytes).then_some(bytes_max);
        let quota = Arc::new(DiskQuota::new(setting.unwrap_or(free_bytes)));
        Ok(Self { disk: disk.with_quota(quota.clone()), quota, setting, replicas })
    }

    /// What the client is told of an error of the disk.
    pub fn explain(&self, error: Error) -> Error {
        match self.setting.filter(|_| self.quota.has_refused()) {
            Some(bytes) => Error::OverBudget(format!(
                "this update's triples take more than the {} MiB of disk that `spill_bytes_max` allows; split it, or raise that",
                bytes >> 20
            )),
            None => {
                // Its size was not known when it began, so only the next try can have what is optional.
                if let Error::Disk(_) = error {
                    self.replicas.want_room();
                }
                blame_node(error)
            }
        }
    }
}

/// Another node may have a disk with room, or one that works.
pub(super) fn blame_node(error: Error) -> Error {
    match error {
        Error::Disk(reason) | Error::Corrupt(reason) => Error::Unavailable(format!(
            "this node's disk cannot hold a large update ({reason}); try another node"
        )),
        error => error,
    }
}

//! Which rights were [taken away](Withdrawn) in the commits that a recovery or its undoing drops.

use hexad_model::{Layout, Result};
use hexad_runtime::Disk;

use super::apply::original_files;
use super::undo::Undo;
use super::{Plan, SetAside};
use crate::{Identity, Withdrawn};

impl Plan {
    /// Whether the layout in a nameless folder shows it to be of this history. A stranger's must not change who has access.
    pub fn recognizes(&self, folder: &SetAside) -> bool {
        let own = &self.last_layout;
        let number = own.timeline.number_of(own.version);
        folder.log.layouts_known_committed().max_by_key(|it| it.version).is_some_and(|other| {
            // All clusters that have never drawn a number count alike.
            other.timeline.number_of(own.version) == number
                && (number.0 != own.version || other.access == own.access)
        })
    }

    /// What `folders` show to have been taken away after the last commit that is kept.
    pub fn withdrawn_in(&self, folders: &[SetAside]) -> Withdrawn {
        let of_epoch = folders.iter().filter(|folder| folder.identity.epoch == self.recovery.from);
        let newest = of_epoch.flat_map(|it| it.log.layouts_known_committed()).max_by_key(|it| it.version);
        let later = newest.filter(|layout| layout.version > self.commit.max(self.last_layout.version));
        let dropped = later.map(|later| Withdrawn::between(Some(&self.restart.layout), later));
        // Another epoch may never have had a token, so only what it lists as revoked counts.
        let of_cluster = folders.iter().filter(|it| it.identity.epoch.cluster_id == self.epoch.cluster_id);
        (of_cluster.filter(|folder| folder.identity.epoch != self.recovery.from))
            .filter_map(|folder| folder.log.layouts_known_committed().max_by_key(|it| it.version))
            .fold(dropped.unwrap_or_default(), |all, layout| all.and(&Withdrawn::between(None, layout)))
    }
}

impl Undo {
    /// What the folder shows to have been taken away since the recovery. This blocks.
    pub fn withdrawn_in(&self, disk: &Disk) -> Result<Withdrawn> {
        // Then its node has not run since, or an undoing that was cut short has noted this already.
        if Identity::read(disk)?.is_none() || original_files(disk)?.is_some() {
            return Ok(Withdrawn::default());
        }
        let earlier = match self {
            Self::Release => return Ok(Withdrawn::default()),
            Self::Restore(original) => newest_layout(&disk.within(original))?,
            Self::Discard => None,
        };
        Ok(newest_layout(disk)?.map(|later| Withdrawn::between(earlier.as_ref(), &later)).unwrap_or_default())
    }
}

fn newest_layout(disk: &Disk) -> Result<Option<Layout>> {
    let log = hexad_log::recovery::inspect(&disk.read_only())?;
    Ok(log.layouts_known_committed().max_by_key(|layout| layout.version).cloned())
}

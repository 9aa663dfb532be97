//! The file by which an empty folder shows that it was in place when its cluster was founded, until it has an identity.

use hexad_model::{Epoch, Result};
use hexad_runtime::Disk;

use super::Identity;

pub(super) const FILE: &str = "announced";

fn contents(epoch: Epoch) -> [u8; 16] {
    epoch.cluster_id.0.to_le_bytes()
}

/// Notes that `epoch` is about to be founded. This blocks.
pub(super) fn note(disk: &Disk, epoch: Epoch) -> Result<()> {
    Identity::require_unused(disk)?;
    disk.write_atomically(FILE, &contents(epoch))
}

/// Writes the folder's first identity, which takes the place of that note. This blocks.
pub(super) fn replace_with(disk: &Disk, mut identity: Identity) -> Result<Identity> {
    let noted = disk.read(FILE)?;
    identity.is_original |=
        !identity.epoch.is_recovered() && noted.as_deref() == Some(&contents(identity.epoch));
    // First, so that it cannot speak for a folder that has been used.
    if noted.is_some() {
        disk.remove(FILE)?;
        disk.sync_dir("")?;
    }
    // Before the identity, so that no node runs without it.
    super::shown_commit::begin(disk, identity.epoch)?;
    identity.write(disk).map(|()| identity)
}

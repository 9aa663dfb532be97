//! Keeps other users out of a backup's folder.

use std::fs::Permissions;
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use hexad_model::{Error, Result};
use hexad_node::backup::{MARKER, Place};

const GROUP_MAY_ALL: u32 = 0o070;
const OTHERS_MAY_ALL: u32 = 0o007;
/// The group may write, and new files belong to it. No umask gives that, so somebody meant to share the folder.
const SHARED_WITH_GROUP: u32 = 0o2020;

/// Closes the place's folder, if it has one. It must be known to hold nothing but backups.
pub(super) fn make_private(place: &Place) -> Result<()> {
    let Some(folder) = place.folder() else { return Ok(()) };
    let metadata = folder.metadata()?;
    let is_shared = metadata.mode() & SHARED_WITH_GROUP == SHARED_WITH_GROUP;
    let excess = metadata.mode() & if is_shared { OTHERS_MAY_ALL } else { GROUP_MAY_ALL | OTHERS_MAY_ALL };
    if excess == 0 {
        return Ok(());
    }
    let Err(error) = std::fs::set_permissions(folder, Permissions::from_mode(metadata.mode() & !excess))
    else {
        return Ok(());
    };
    let problem = format!("other users may read {}, and that cannot be changed: {error}", place.name);
    if tempfile::tempfile_in(folder)?.metadata()?.uid() != metadata.uid() {
        return Err(Error::Invalid(format!("{problem}. Back up to a new folder inside it")));
    }
    // It is ours, so its file system has no permissions, and no folder there would do better.
    eprintln!("warning: {problem}.");
    Ok(())
}

/// Removes the last `new_folders` of a path to which no node has written. They would keep out nodes of another user.
pub(super) fn remove_unused(folder: &std::path::Path, new_folders: usize) -> std::io::Result<()> {
    if new_folders > 0 && folder.read_dir()?.all(|entry| entry.is_ok_and(|entry| entry.file_name() == MARKER))
    {
        std::fs::remove_file(folder.join(MARKER))?;
        folder.ancestors().take(new_folders).try_for_each(std::fs::remove_dir)?;
    }
    Ok(())
}

//! Recovering as the user whom the folder belongs to. A service's user has no shell, so operators come as root, whose
//! files the node could not open.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;
use rustix::process::{Gid, Uid, getegid, geteuid};
use rustix::thread::{set_thread_res_gid, set_thread_res_uid};

/// If this is root, makes the owner of `folder` the user of this thread, and of those that it starts.
pub fn act_as_owner_of(folder: &Path) -> Result<()> {
    let (found, own_group) = (folder.metadata()?, getegid());
    if !geteuid().is_root() || found.uid() == 0 {
        return Ok(());
    }
    set_thread_res_gid(None, Gid::from_raw(found.gid()), None)?;
    set_thread_res_uid(None, Uid::from_raw(found.uid()), None)?;
    // A copy where its owner cannot reach it, as in root's home, is one that root will run.
    if folder.canonicalize().is_err() {
        set_thread_res_uid(None, Uid::ROOT, None)?;
        set_thread_res_gid(None, own_group, None)?;
    }
    Ok(())
}

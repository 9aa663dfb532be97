//! Recovering as the user who runs the nodes. A service's user has no shell, so operators come as root, whose files the
//! node could not open.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::Result;
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{CapabilitySet, capabilities, set_capabilities, set_thread_res_gid, set_thread_res_uid};

/// What a node makes itself. Its folder may be anybody's, as a mount point is.
const MADE_BY_NODES: [&str; 3] = ["identity.json", "log", "shards"];

/// If this is root, the files that this thread makes from now on belong to whoever has run the nodes of `data_dirs`. So
/// do those of the threads that it starts.
pub fn act_as_user_of(data_dirs: &[PathBuf]) -> Result<()> {
    let mut files = MADE_BY_NODES.iter().flat_map(|name| data_dirs.iter().map(move |dir| dir.join(name)));
    let found = files.find_map(|file| file.metadata().ok());
    let Some(found) = found.filter(|it| geteuid().is_root() && it.uid() != 0) else { return Ok(()) };
    let mut rights = capabilities(None)?;
    set_thread_res_gid(None, Gid::from_raw(found.gid()), None)?;
    set_thread_res_uid(None, Uid::from_raw(found.uid()), None)?;
    // Root still reaches what it has named, such as a copy in its own home.
    rights.effective &= CapabilitySet::DAC_OVERRIDE | CapabilitySet::DAC_READ_SEARCH;
    Ok(set_capabilities(None, rights)?)
}

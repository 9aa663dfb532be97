//! What a purge or an upgrade must see to outside a node's folder.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use hexad_model::{CommitNumber, Error, NodeId, Placement, Result};
use hexad_node::Surroundings;
use hexad_runtime::PeerTls;

use crate::peer_key::KeyInUse;

pub struct NodeFiles {
    pub dir: PathBuf,
    /// The launcher's log of this node, which has the text of slow queries.
    pub log: Option<PathBuf>,
    pub key: Option<KeyInUse>,
}

impl Surroundings for NodeFiles {
    /// Those of any node, since one that a recovery has left out is no member any more.
    fn set_aside(&self) -> Result<Vec<String>> {
        let dir = std::path::absolute(&self.dir)?;
        let entries = match dir.parent().map(fs::read_dir) {
            // A recovery could not have made one there either.
            Some(Err(error)) if error.kind() == ErrorKind::PermissionDenied => None,
            entries => entries.transpose()?,
        };
        let mut paths = Vec::new();
        for entry in entries.into_iter().flatten() {
            let entry = entry?;
            if [".before-epoch-", ".undone-epoch-"]
                .iter()
                .any(|it| entry.file_name().to_string_lossy().contains(it))
            {
                paths.push(entry.path().display().to_string());
            }
        }
        Ok(paths)
    }

    fn peer_key(&self) -> Option<String> {
        self.key.as_ref().map(KeyInUse::pem)
    }

    fn replace_peer_key(&self, key: &str) -> Result<PeerTls> {
        let own = self
            .key
            .as_ref()
            .ok_or_else(|| Error::Invalid("the node has no place for a peers.key".into()))?;
        own.replace(key).map_err(|error| Error::Invalid(format!("{error:#}")))
    }

    fn empty_logs(&self, purge: CommitNumber, members: &Placement) -> Result<()> {
        let Some(own) = &self.log else { return Ok(()) };
        empty_once(own, &purge.to_string())?;
        if node_of(own).is_some() {
            for entry in fs::read_dir(std::path::absolute(own)?.with_file_name(""))? {
                let log = entry?.path();
                if node_of(&log).is_some_and(|node| members.member(node).is_none()) {
                    empty_once(&log, &purge.to_string())?;
                }
            }
        }
        Ok(())
    }
}

/// Whose log this is, if it has a name that the launcher gives.
fn node_of(log: &Path) -> Option<NodeId> {
    log.file_name()?.to_str()?.strip_suffix(".log")?.parse().ok()
}

/// The note beside the log keeps a restart from emptying it again.
fn empty_once(log: &Path, purge: &str) -> io::Result<()> {
    let note = log.with_added_extension("purged");
    if fs::read_to_string(&note).is_ok_and(|noted| noted == purge) {
        return Ok(());
    }
    for path in [log, &log.with_added_extension("1")] {
        match File::options().write(true).truncate(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            file => file?.sync_all()?,
        }
    }
    fs::write(note, purge)
}

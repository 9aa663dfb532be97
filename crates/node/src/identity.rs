//! The file that says whose folder this is.
//!
//! Data from another cluster has valid checksums and plausible commit numbers, so nothing else would notice
//! it. The file is JSON, so that an operator can read it too.

use hexad_model::{Error, NodeId, Placement, Result};
use hexad_runtime::Disk;
use serde::{Deserialize, Serialize};

use crate::NodeConfig;

const FILE: &str = "identity.json";
/// The version of everything in the folder. A node reads only its own.
const FORMAT: u32 = 2;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    format: u32,
    pub cluster: String,
    pub node: NodeId,
    pub zone: String,
    /// How many shards the cluster was founded with.
    pub founding_shards: usize,
}

impl Identity {
    pub(crate) fn new(config: &NodeConfig, founding: &Placement) -> Self {
        Self {
            format: FORMAT,
            cluster: config.cluster.clone(),
            node: config.me.id,
            zone: config.me.zone.clone(),
            founding_shards: founding.shards().len(),
        }
    }

    /// `None` if no node has used the folder.
    pub fn read(disk: &Disk) -> Result<Option<Self>> {
        #[derive(Deserialize)]
        struct Header {
            format: u32,
        }
        let Some(bytes) = disk.read(FILE)? else { return Ok(None) };
        let unreadable =
            |error| Error::Corrupt(format!("{FILE}: {error}; empty the folder, and the node rebuilds it"));
        let Header { format } = serde_json::from_slice(&bytes).map_err(unreadable)?;
        if format != FORMAT {
            return Err(Error::Invalid(format!(
                "this folder is in format {format}, and this version of hexad reads only format {FORMAT}"
            )));
        }
        serde_json::from_slice(&bytes).map(Some).map_err(unreadable)
    }

    pub(crate) fn write(&self, disk: &Disk) -> Result<()> {
        let json = serde_json::to_vec_pretty(self).map_err(|error| Error::Internal(error.to_string()))?;
        disk.write_atomically(FILE, &json)
    }

    /// Marks a fresh folder as this node's, and refuses one that is anybody else's.
    pub(crate) fn claim(&self, disk: &Disk) -> Result<()> {
        let Some(found) = Self::read(disk)? else {
            if disk.exists(crate::replicas::FOLDER) {
                return Err(Error::Invalid(format!("this folder holds shards, but no {FILE} to say whose")));
            }
            return self.write(disk);
        };
        let difference = if found.cluster != self.cluster {
            format!("cluster {}, not {}", found.cluster, self.cluster)
        } else if found.node != self.node {
            format!("node {}, not {}", found.node, self.node)
        } else if found.zone != self.zone {
            format!("zone {}, not {}", found.zone, self.zone)
        } else if found.founding_shards != self.founding_shards {
            format!("a cluster founded with {} shards, not {}", found.founding_shards, self.founding_shards)
        } else {
            return Ok(());
        };
        Err(Error::Invalid(format!("this folder belongs to {difference}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_refused_to_everybody_but_its_owner() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::new(folder.path()).unwrap();
        let owner =
            Identity { format: FORMAT, cluster: "a".into(), node: 1, zone: "z".into(), founding_shards: 2 };
        owner.claim(&disk).unwrap();
        let refusal = |identity: Identity| identity.claim(&disk).unwrap_err().to_string();
        assert!(refusal(Identity { cluster: "b".into(), ..owner.clone() }).ends_with("cluster a, not b"));
        assert!(refusal(Identity { node: 2, ..owner.clone() }).ends_with("node 1, not 2"));
        owner.claim(&disk).unwrap();

        disk.write_atomically(FILE, br#"{"format": 99}"#).unwrap();
        assert!(refusal(owner.clone()).contains("format 99"));

        disk.remove(FILE).unwrap();
        disk.create_dir(crate::replicas::FOLDER).unwrap();
        assert!(refusal(owner).contains("no identity.json"));
    }
}

//! What lies where in `audit/`.
//!
//! | path | what it holds |
//! | --- | --- |
//! | `TIME.jsonl` | the node's own [lines](super::lines) |
//! | `key` | the key of its hashes |
//! | `copies/NODE/TIME.jsonl`, `copies/NODE/keys/ID` | [copies](super::copies) of those of another node, or of an earlier disk |
//! | `ages` | [how old](super::expiry) each of those files is |
//! | `starts` | the files with which other nodes have [started](super::starts) |

use hexad_model::{NodeId, Result};
use hexad_node::AUDIT_FOLDER;
use hexad_runtime::Disk;
use ring::hmac;

use super::lines::FileName;

pub const KEY_FILE: &str = "audit/key";
pub const AGES_FILE: &str = "audit/ages";
pub const STARTS_FILE: &str = "audit/starts";
/// A file is [mended](super::mending) under this name.
pub const MENDED_FILE: &str = "audit/mended.tmp";
const COPIES_FOLDER: &str = "audit/copies";
const HASH_BYTES: usize = 16;
const KEY_ID_BYTES: usize = 4;

/// The files of one node, as another node or the same one holds them.
#[derive(Clone, Copy, PartialEq)]
pub enum Series {
    Own,
    CopiesOf(NodeId),
}

impl Series {
    pub fn all(disk: &Disk) -> Result<Vec<Self>> {
        Ok([Self::Own].into_iter().chain(copied_nodes(disk)?.into_iter().map(Self::CopiesOf)).collect())
    }

    /// Whose files they are, at this `holder`.
    pub fn node(self, holder: NodeId) -> NodeId {
        if let Self::CopiesOf(node) = self { node } else { holder }
    }

    pub fn folder(self) -> String {
        match self {
            Self::Own => AUDIT_FOLDER.into(),
            Self::CopiesOf(node) => format!("{COPIES_FOLDER}/{node}"),
        }
    }

    pub fn path_of(self, file: FileName) -> String {
        format!("{}/{file:018}.jsonl", self.folder())
    }

    /// Oldest first.
    pub fn list(self, disk: &Disk) -> Result<Vec<FileName>> {
        let names = disk.list(self.folder())?;
        Ok(names.iter().filter_map(|name| name.strip_suffix(".jsonl")?.parse().ok()).collect())
    }
}

pub fn copied_nodes(disk: &Disk) -> Result<Vec<NodeId>> {
    Ok(disk.list(COPIES_FOLDER)?.iter().filter_map(|name| name.parse().ok()).collect())
}

/// The key under which a node hashes the texts of queries.
#[derive(Clone)]
pub struct Key {
    pub secret: Vec<u8>,
    /// Each record names its key by this. So a damaged key is merely another one, and the lack of the right one shows.
    pub id: String,
    key: hmac::Key,
}

impl Key {
    pub fn new(secret: Vec<u8>) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &secret);
        Self { id: hex::encode(&hmac::sign(&key, b"").as_ref()[..KEY_ID_BYTES]), secret, key }
    }

    pub fn hash(&self, text: &[u8]) -> String {
        hex::encode(&hmac::sign(&self.key, text).as_ref()[..HASH_BYTES])
    }

    fn folder_of(node: NodeId) -> String {
        format!("{COPIES_FOLDER}/{node}/keys")
    }

    /// Those that came with copies of the files of `node`.
    pub fn copies_of(disk: &Disk, node: NodeId) -> Result<Vec<Self>> {
        let folder = Self::folder_of(node);
        let read =
            |name| disk.read(format!("{folder}/{name}")).map(|secret| secret.map(Self::new)).transpose();
        disk.list(&folder)?.into_iter().filter_map(read).collect()
    }

    pub fn keep_copy(&self, disk: &Disk, node: NodeId) -> Result<()> {
        let path = format!("{}/{}", Self::folder_of(node), self.id);
        if disk.read(&path)?.as_ref() != Some(&self.secret) {
            disk.create_dir(Self::folder_of(node))?;
            disk.write_atomically(path, &self.secret)?;
        }
        Ok(())
    }
}

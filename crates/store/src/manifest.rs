//! The one file of a store that is ever replaced. It says which runs make up the durable state; any other
//! run in the folder is left over from a crash.
//!
//! Without it no run is of any use, so the file holds the same bytes twice. Damage to either copy is damage to the
//! store, which a [repair](crate::repair) mends from the other.

use hexad_model::{Commit, Error, RaftTerms, Result, ShardId};
use hexad_runtime::Disk;
use hexad_stored::{Found, Stored, encode_record, rows};
use serde::{Deserialize, Serialize};

use crate::clears::ClearLog;
use crate::piece::{Piece, PieceName, RUN_EXTENSION, piece_name};
use crate::purge::Purged;
use crate::run::Runs;
use crate::{Cache, Retained};

/// The manifest's name within a store's folder. A copy of a store is whole once this is written.
pub const MANIFEST_FILE: &str = "manifest";

/// The most Raft terms that a store remembers.
const TERMS_MAX: usize = 1024;

/// Where a store's commits came from. It is written together with them, for disaster recovery.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The Raft terms of the latest commits.
    pub terms: RaftTerms,
    /// A layout of this version or a later one knows of every layout change among the commits.
    pub layout_version: Commit,
}

impl Lineage {
    /// The lineage and the durable commit of the store in `dir`, from its manifest alone. Its runs may be damaged.
    pub fn read(disk: &Disk, dir: &str) -> Result<Option<(Self, Commit)>> {
        Ok(Manifest::read_either_copy(disk, dir)?.map(|manifest| (manifest.lineage, manifest.durable)))
    }

    pub(crate) fn extend(&mut self, terms: &RaftTerms, layout_version: Commit) {
        self.terms.extend(terms);
        self.terms.keep_last(TERMS_MAX);
        self.layout_version = self.layout_version.max(layout_version);
    }

    /// The lineage of the commits up to `last`.
    pub fn through(&self, last: Commit) -> Self {
        Self { terms: self.terms.slice(0, last), layout_version: self.layout_version.min(last) }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub shard: ShardId,
    pub durable: Commit,
    /// The runs have lost the history before this, unless it is `retained`.
    pub horizon: Commit,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retained: Option<Retained>,
    /// A name that was once listed is never used again, so a peer that copies in rounds can go by names.
    pub next_run_number: u64,
    /// Within each list the oldest run comes first, and within each run the piece with the lowest keys.
    pub runs: Vec<PieceName>,
    #[serde(with = "rows")]
    pub clears: ClearLog,
    pub lineage: Lineage,
    #[serde(default, skip_serializing_if = "hexad_stored::is_default")]
    pub purged: Purged,
}

impl Stored for Manifest {
    const KIND: &'static str = "manifest";
    const VERSION: u32 = 1;
    const IS_DOUBLED: bool = true;
}

impl Manifest {
    pub fn empty(shard: ShardId) -> Self {
        Self {
            shard,
            durable: 0,
            horizon: 0,
            retained: None,
            next_run_number: 0,
            runs: Vec::new(),
            clears: ClearLog::default(),
            lineage: Lineage::default(),
            purged: Purged::default(),
        }
    }

    pub fn retained(&self) -> Retained {
        self.retained.clone().unwrap_or_else(|| Retained::from(self.horizon))
    }

    /// `None` if there is no such file. It fails if any byte of the file is damaged.
    pub fn read(disk: &Disk, dir: &str) -> Result<Option<Self>> {
        disk.inspect_record(&format!("{dir}/{MANIFEST_FILE}"))?.map(Found::undamaged).transpose()
    }

    /// As [`Manifest::read`], but one intact copy is enough.
    pub fn read_either_copy(disk: &Disk, dir: &str) -> Result<Option<Self>> {
        disk.read_record(&format!("{dir}/{MANIFEST_FILE}"))
    }

    /// Fails unless a manifest was `found` in `dir`, and is of `shard`.
    pub fn expect_of_shard(found: Option<Self>, dir: &str, shard: ShardId) -> Result<Self> {
        let manifest = found.ok_or_else(|| Error::Corrupt(format!("{dir} has lost its manifest")))?;
        if manifest.shard != shard {
            return Err(Error::Invalid(format!("{dir} holds shard {}, not {shard}", manifest.shard)));
        }
        Ok(manifest)
    }

    /// The contents of its file.
    pub fn encode(&self) -> Vec<u8> {
        encode_record(self)
    }

    /// After an error the folder may hold either manifest, so the runs of both must be kept.
    pub fn write(&self, disk: &Disk, dir: &str) -> Result<()> {
        // The runs' names must be durable before a manifest that lists them can be.
        disk.sync_dir(dir)?;
        disk.write_record(&format!("{dir}/{MANIFEST_FILE}"), self)
    }

    pub fn open_runs(&self, disk: &Disk, dir: &str, cache: &Cache) -> Result<Runs> {
        let open = |name| Ok((name, Some(Piece::open_listed(disk, dir, name, cache)?)));
        Ok(Runs::of_listed(&self.runs.iter().map(open).collect::<Result<Vec<_>>>()?))
    }

    pub fn remove_unlisted_runs(&self, disk: &Disk, dir: &str) -> Result<()> {
        let listed: Vec<String> = self.runs.iter().map(|name| piece_name(name.number)).collect();
        let names = disk.list(dir)?.into_iter();
        let mut unlisted = names.filter(|name| name.ends_with(RUN_EXTENSION) && !listed.contains(name));
        unlisted.try_for_each(|name| disk.remove(format!("{dir}/{name}")))
    }
}

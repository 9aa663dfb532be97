//! Run files: immutable, sorted, and checksummed from the root down.
//!
//! ```text
//! block block ... index page   block block ... index page   ...   root   footer
//! ```
//!
//! A *table* is a sorted sequence of blocks under a two-level directory. An index page lists up to 128 blocks and
//! the root lists the index pages, each by its last key, its place and its checksum. Only the root stays in
//! memory, at about one byte for every 1,500 entries. Everything else is read through the cache, and checked
//! against its parent's checksum on the way in; so damaged bytes, and good bytes in the wrong place, are both
//! refused. An index file holds one table, and some [extras]. A dictionary file holds two: terms by id, and ids by hash.
//! Its root also has its [inventory].

mod dictionary_writer;
mod extras;
mod inventory;
mod run_writer;
mod sink;
mod sweep;
mod table;
mod table_writer;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;

use hexad_model::{Commit, Error, Format, GraphTarget, Id, Order, Result, ShardId};
use hexad_runtime::{Disk, File};
use hexad_stored::rows;
use serde::{Deserialize, Serialize};

pub use dictionary_writer::DictionaryWriter;
pub(crate) use extras::{EXTRAS_SINCE, Extras, IrregularBlocks};
pub(crate) use inventory::{Arrival, Inventory};
pub use run_writer::RunWriter;
pub(crate) use sink::Sink;
pub(crate) use sweep::{GROUP_BLOCKS, Sweep, Visit};
pub(crate) use table::{Directory, Rank, Stream, Table};
pub(crate) use table_writer::{INDEX_PAGE_BLOCKS_MAX, Output, TableWriter};

use crate::entry::Key;

/// The versions of the layout of run files, oldest first, each after the format that brought it in. All are read.
const VERSIONS: &[(Format, u32)] = &[(Format::FIRST, 4), (EXTRAS_SINCE, 5)];
const MAGIC: [u8; 8] = *b"hexadsto";
/// The body's length and checksum, the format, a checksum of those three, and the magic.
const FOOTER_BYTES: usize = 4 + 8 + 4 + 4 + MAGIC.len();

/// XXH3. This library chooses the processor's widest instructions at run time, and every cache miss pays for a checksum.
#[inline]
fn checksum_of(bytes: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot(bytes)
}

/// Where a page is, and what it must hash to.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Extent {
    offset: u64,
    len: u32,
    #[serde(with = "postcard::fixint::le")]
    checksum: u64,
}

impl Extent {
    fn end(self) -> u64 {
        self.offset.saturating_add(self.len.into())
    }

    fn check_length(self, bytes_max: usize) -> Result<()> {
        if self.len as usize > bytes_max {
            let reason = format!("a page has {} bytes, and this node's memory allows {bytes_max}", self.len);
            return Err(Error::Invalid(reason));
        }
        Ok(())
    }

    fn read(self, file: &File) -> Result<Vec<u8>> {
        let mut bytes = vec![0; self.len as usize];
        file.read_at(self.offset, &mut bytes)?;
        self.check(file, bytes)
    }

    fn check(self, file: &File, bytes: Vec<u8>) -> Result<Vec<u8>> {
        if checksum_of(&bytes) != self.checksum {
            return Err(corrupt(
                file.path(),
                &format!("the page at byte {} fails its checksum", self.offset),
            ));
        }
        Ok(bytes)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Root {
    Index { order: Order, summary: Summary, entries: Directory },
    Dictionary { terms: Directory, hashes: Directory, inventory: Inventory },
    IndexWithExtras { order: Order, summary: Summary, entries: Directory, extras: Extras },
}

/// What is known of an index file without reading it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub entries: u64,
    pub tombstones: u64,
    pub distinct_firsts: u64,
    pub first_commit: Commit,
    pub last_commit: Commit,
    /// The entries of each graph, unless there are too many graphs to list.
    pub graphs: Option<Vec<(Id, u64)>>,
    /// In OPS only: the objects with the most entries.
    pub heavy_objects: Vec<(Id, u64)>,
}

impl Summary {
    /// Of several files together, without their heavy objects.
    pub fn of_all<'a>(parts: impl Iterator<Item = &'a Self>) -> Self {
        let mut all = Self { first_commit: Commit::MAX, ..Self::default() };
        let mut graphs = Some(BTreeMap::<Id, u64>::new());
        for part in parts {
            all.entries += part.entries;
            all.tombstones += part.tombstones;
            all.distinct_firsts += part.distinct_firsts;
            all.first_commit = all.first_commit.min(part.first_commit);
            all.last_commit = all.last_commit.max(part.last_commit);
            graphs = graphs.zip(part.graphs.as_ref()).and_then(|(mut graphs, listed)| {
                listed.iter().for_each(|&(graph, entries)| *graphs.entry(graph).or_default() += entries);
                (graphs.len() <= run_writer::LISTED_GRAPHS_MAX).then_some(graphs)
            });
        }
        Self { graphs: graphs.map(Vec::from_iter), ..all }
    }

    /// `None` if the graphs are not listed.
    pub fn entries_in(&self, target: GraphTarget) -> Option<u64> {
        let graphs = self.graphs.as_ref()?;
        Some(graphs.iter().filter(|(graph, _)| target.contains(*graph)).map(|(_, entries)| entries).sum())
    }
}

fn corrupt(path: &Path, what: &str) -> Error {
    Error::Corrupt(format!("{}: {what}", path.display()))
}

/// Serialises a run's root, and adds the footer of a cluster in `format`.
pub(crate) fn seal(root: &impl Serialize, format: Format) -> Vec<u8> {
    let (_, version) = VERSIONS.iter().rfind(|&&(since, _)| since <= format).expect("every format has runs");
    let mut bytes = postcard::to_stdvec(root).expect("plain data serialises");
    let (len, checksum) = (bytes.len(), checksum_of(&bytes));
    bytes.extend((len as u32).to_le_bytes());
    bytes.extend(checksum.to_le_bytes());
    bytes.extend(version.to_le_bytes());
    bytes.extend((checksum_of(&bytes[len..]) as u32).to_le_bytes());
    bytes.extend(MAGIC);
    bytes
}

/// The checksum of the body that a footer follows.
fn checksum_in(footer: &[u8; FOOTER_BYTES]) -> u64 {
    u64::from_le_bytes(*footer[4..].first_chunk().expect("a footer is longer"))
}

/// Reads what [`seal`] put at the end of a file. Also returns its checksum, which covers the whole file.
pub(crate) fn unseal(file: &File) -> Result<(Root, u64)> {
    unseal_as(file)
}

/// As [`unseal`], for a file with another kind of root.
pub(crate) fn unseal_as<T: serde::de::DeserializeOwned>(file: &File) -> Result<(T, u64)> {
    let extent = body_extent(file, file.len()?)?;
    let unknown =
        || Error::UnknownFormat(format!("{} passes its checksum but does not decode", file.path().display()));
    Ok((rows::decode(&extent.read(file)?).ok_or_else(unknown)?, extent.checksum))
}

/// What the footer that ends at the offset `end` covers.
fn body_extent(file: &File, end: u64) -> Result<Extent> {
    let damaged = || corrupt(file.path(), "its footer is missing or damaged");
    let footer_offset = end.checked_sub(FOOTER_BYTES as u64).ok_or_else(damaged)?;
    let mut footer = [0; FOOTER_BYTES];
    file.read_at(footer_offset, &mut footer)?;
    let field = |at: usize| u32::from_le_bytes([footer[at], footer[at + 1], footer[at + 2], footer[at + 3]]);
    if footer[20..] != MAGIC || field(16) != checksum_of(&footer[..16]) as u32 {
        return Err(damaged());
    }
    // Not `Corrupt`, which would have the node throw the folder away and copy a peer's.
    if !VERSIONS.iter().any(|&(_, version)| version == field(12)) {
        return Err(Error::UnknownFormat(format!(
            "{} is in storage format {}, which this version of hexad does not read",
            file.path().display(),
            field(12)
        )));
    }
    let (len, checksum) = (field(0), checksum_in(&footer));
    let offset = footer_offset.checked_sub(len.into()).ok_or_else(damaged)?;
    Ok(Extent { offset, len, checksum })
}

/// Reads a whole run file and checks every checksum in it. A longer term is refused unread, and so is a longer page of
/// any other kind.
pub fn verify_file(disk: &Disk, path: impl AsRef<Path>, term_bytes_max: usize) -> Result<()> {
    verify_open_file(&disk.open(path)?, term_bytes_max)
}

pub(crate) fn verify_open_file(file: &File, term_bytes_max: usize) -> Result<()> {
    body_extent(file, file.len()?)?.check_length(term_bytes_max)?;
    let directories = match unseal(file)?.0 {
        Root::Index { entries, .. } => vec![entries],
        Root::IndexWithExtras { entries, extras, .. } => {
            [entries].into_iter().chain(extras.graph_tables.into_iter().map(|(_, table)| table)).collect()
        }
        Root::Dictionary { terms, hashes, .. } => vec![terms, hashes],
    };
    for directory in directories {
        for index_page in 0..directory.len() {
            directory.verify_index_page(file, index_page, term_bytes_max)?;
        }
    }
    Ok(())
}

/// Terms are kept by bucket, then kind, then counter, so a range of buckets is a range of keys.
#[inline]
pub(crate) fn term_key(id: Id) -> u64 {
    id.0.rotate_right(BUCKET_BITS)
}

#[inline]
pub(crate) fn id_of_term_key(key: u64) -> Id {
    Id(key.rotate_left(BUCKET_BITS))
}

const BUCKET_BITS: u32 = hexad_model::BUCKETS.ilog2();
/// Of a term's hash, kept beside its bucket. A bucket of 10 million terms has a collision for 4% of them,
/// which costs one more comparison each.
const HASH_BITS: u32 = 28;

/// The first column of the table of ids by hash.
#[inline]
pub(crate) fn hash_key(bucket: u16, stable_hash: u64) -> u64 {
    u64::from(bucket) << HASH_BITS | stable_hash >> (64 - HASH_BITS)
}

pub(crate) fn bucket_of_hash_key(key: u64) -> u16 {
    (key >> HASH_BITS) as u16
}

pub(crate) fn bucket_of_term_key(key: u64) -> u16 {
    (key >> (64 - BUCKET_BITS)) as u16
}

/// The first columns that a range of buckets has in the table of terms, and in the table of ids by hash.
pub(crate) fn keys_of_buckets(buckets: ShardId) -> [RangeInclusive<u64>; 2] {
    let (start, last) = (u64::from(buckets.start), u64::from(buckets.end) - 1);
    [64 - BUCKET_BITS, HASH_BITS].map(|bits| start << bits..=last << bits | ((1 << bits) - 1))
}

/// An entry of the table of ids by hash. The bucket is not stored twice, and the kind goes below the counter,
/// so that the ids of a block are all small numbers.
pub(crate) fn hash_entry(hash_key: u64, id: Id) -> Key {
    [hash_key, 0, id.counter() << 2 | id.tag()]
}

#[inline]
pub(crate) fn id_of_hash_entry(entry: &Key) -> Id {
    Id((entry[2] & 3) << Id::PAYLOAD_BITS | (entry[2] >> 2) << BUCKET_BITS | entry[0] >> HASH_BITS)
}

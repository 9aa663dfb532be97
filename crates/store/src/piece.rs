//! Pieces: the files that [runs](crate::run) are made of.
//!
//! Each is a whole [run file](crate::file), which can be checked, copied, linked and repaired without the others. An index is cut
//! between two triples, and the dictionary between two buckets.

use std::sync::Arc;

use hexad_model::{Bucket, Commit, Error, Format, Id, Order, Result, ShardId};
use hexad_runtime::{Descriptors, Disk, File, Reservation};
use hexad_stored::is_default;
use serde::{Deserialize, Serialize};

use crate::Cache;
use crate::codec::{IndexBlock, TermBlock};
use crate::entry::Key;
use crate::file::{
    Arrival, Directory, Inventory, IrregularBlocks, Root, Summary, Table, bucket_of_term_key, unseal,
};
use crate::gauge::Share;
use crate::search::WordFileSlot;

/// In earlier formats a run is one file, however large.
pub const PIECES_SINCE: Format = Format::V14;
/// The size of a large store's pieces.
pub const PIECE_BYTES_MAX: u64 = 256 << 20;
/// That of a small one's, unless its node is [told otherwise](Cache::with_piece_bytes_min). Each piece costs a manifest and
/// four syncs, which smaller ones would not be worth.
pub const PIECE_BYTES_MIN: u64 = 2 << 20;
/// A merge needs room for a piece of each input, so this keeps the widest within a quarter of the store.
const PIECES_PER_STORE: u64 = 64;
/// Each piece is an open file. Full ones may take one in this many of those that runs may, and young runs and snapshots need the rest.
const OPEN_FILES_PARTS: u64 = 4;

/// The size at which a store of `store_bytes` ends a piece.
pub(crate) fn piece_bytes(store_bytes: u64, disk: &Disk, cache: &Cache) -> u64 {
    if disk.format().get() < PIECES_SINCE {
        return u64::MAX;
    }
    let for_disk = (store_bytes / PIECES_PER_STORE).min(PIECE_BYTES_MAX).max(cache.piece_bytes_min());
    let files_max = Descriptors::Runs.limit(disk.open_files_max()) / OPEN_FILES_PARTS;
    let for_open_files = cache.open_bytes().get() / files_max.max(1);
    for_disk.max(for_open_files).max(1)
}

pub(crate) const RUN_EXTENSION: &str = ".run";

pub(crate) fn piece_name(number: u64) -> String {
    format!("{number:08}{RUN_EXTENSION}")
}

/// How the manifest names a piece.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "RunName")]
pub(crate) struct PieceName {
    pub number: u64,
    pub checksum: u64,
    /// A bulk load's files are written before their commit is known. Zero for other pieces.
    pub adopted_at: Commit,
    /// `None` for a piece of the dictionary. It tells what is lost if the piece cannot even be opened.
    pub order: Option<Order>,
    /// What a piece of the dictionary holds, so that it can be written again if it is lost.
    pub inventory: Option<Inventory>,
    /// The inventory speaks only of these buckets. `None` stands for all.
    #[serde(default, skip_serializing_if = "is_default")]
    pub buckets: Option<ShardId>,
    /// Whether it is of the same run as the piece that is listed before it. This and the floor are set only in a manifest.
    #[serde(default, skip_serializing_if = "is_default")]
    pub continues_run: bool,
    /// The floor of the run that it begins.
    #[serde(default, skip_serializing_if = "is_default")]
    pub floor: Option<Key>,
}

impl PieceName {
    /// The buckets of `shard` that a piece of its dictionary stands for. The piece may be from before a split.
    pub fn buckets_in(&self, shard: ShardId) -> ShardId {
        let ShardId { start, end } = self.buckets.or_else(|| self.inventory?.buckets()).unwrap_or(shard);
        ShardId { start: start.max(shard.start), end: end.min(shard.end) }
    }
}

pub(crate) struct PieceFile {
    pub name: PieceName,
    pub file: Arc<File>,
    pub bytes: u64,
    _open_bytes: Share,
}

pub(crate) struct IndexPiece {
    pub file: PieceFile,
    pub order: Order,
    /// Its commits take `adopted_at` into account.
    pub summary: Arc<Summary>,
    pub table: Table<IndexBlock>,
    /// `None` in a file from before format 14.
    pub extras: Option<OpenExtras>,
    _charge: Reservation,
}

/// See [`crate::file::Extras`].
pub(crate) struct OpenExtras {
    pub irregular: IrregularBlocks,
    pub graph_tables: Vec<(Id, Table<IndexBlock>)>,
}

impl IndexPiece {
    /// The stamp that all entries have in place of their stored one. An adopted file has only inserts, or only deletes.
    #[inline]
    pub fn adopted_stamp(&self) -> Option<u64> {
        let adopted_at = self.file.name.adopted_at;
        (adopted_at != 0).then(|| adopted_at << 1 | u64::from(self.summary.tombstones == 0))
    }
}

pub(crate) struct DictionaryPiece {
    pub file: PieceFile,
    pub terms: Table<TermBlock>,
    pub hashes: Table<IndexBlock>,
    /// That of its last term.
    pub last_bucket: Bucket,
    pub word_file: WordFileSlot,
}

impl DictionaryPiece {
    pub fn inventory(&self) -> Inventory {
        self.file.name.inventory.expect("a piece of the dictionary has an inventory")
    }

    /// None of its terms reached the shard later.
    pub fn last_commit(&self) -> Commit {
        self.inventory().last_commit().max(self.file.name.adopted_at)
    }

    /// When the term at `index` in one of its blocks reached the shard.
    pub fn arrival(&self, block: &TermBlock, index: usize) -> Arrival {
        let commit = match self.file.name.adopted_at {
            0 => block.commit(index),
            adopted_at => adopted_at,
        };
        Arrival { commit, key: block.key(index) }
    }
}

#[derive(Clone)]
pub(crate) enum Piece {
    Index(Arc<IndexPiece>),
    Dictionary(Arc<DictionaryPiece>),
}

impl Piece {
    pub fn open(
        disk: &Disk,
        dir: &str,
        number: u64,
        adopted_at: Commit,
        buckets: Option<ShardId>,
        cache: &Cache,
    ) -> Result<Self> {
        Self::of_file(open_file(disk, dir, number)?, number, adopted_at, buckets, cache)
    }

    /// As [`Piece::open`], for a file that need not be in a store's folder.
    pub fn of_file(
        file: File,
        number: u64,
        adopted_at: Commit,
        buckets: Option<ShardId>,
        cache: &Cache,
    ) -> Result<Self> {
        let file = Arc::new(file);
        file.expect_random_reads();
        let (mut root, checksum) = unseal(&file)?;
        let (order, inventory) = match &root {
            Root::Index { order, .. } | Root::IndexWithExtras { order, .. } => (Some(*order), None),
            Root::Dictionary { inventory, .. } if adopted_at == 0 => (None, Some(*inventory)),
            Root::Dictionary { inventory, .. } => (None, Some(inventory.adopted_at(adopted_at))),
        };
        let bytes = file.len()?;
        let piece_file = PieceFile {
            name: PieceName {
                number,
                checksum,
                adopted_at,
                order,
                inventory,
                buckets,
                continues_run: false,
                floor: None,
            },
            bytes,
            _open_bytes: cache.open_bytes().add(bytes),
            file: file.clone(),
        };
        let extras = if let Root::IndexWithExtras { extras, .. } = &mut root {
            let tables = extras.graph_tables.drain(..);
            let graph_tables =
                tables.map(|(least, table)| (least, Table::new(file.clone(), table, cache))).collect();
            Some(OpenExtras { irregular: std::mem::take(&mut extras.irregular), graph_tables })
        } else {
            None
        };
        Ok(match root {
            Root::Index { order, mut summary, entries }
            | Root::IndexWithExtras { order, mut summary, entries, .. } => {
                if adopted_at != 0 {
                    (summary.first_commit, summary.last_commit) = (adopted_at, adopted_at);
                }
                let listed = summary.heavy_objects.len() + summary.graphs.as_ref().map_or(0, Vec::len);
                let extra_bytes = extras
                    .as_ref()
                    .map_or(0, |it| it.irregular.size_bytes() + size_of_val(&it.graph_tables[..]));
                let _charge =
                    cache.charge(size_of::<IndexPiece>() + listed * size_of::<(u64, u64)>() + extra_bytes);
                let table = Table::new(file, entries, cache);
                Self::Index(Arc::new(IndexPiece {
                    file: piece_file,
                    order,
                    summary: Arc::new(summary),
                    table,
                    extras,
                    _charge,
                }))
            }
            Root::Dictionary { terms, hashes, .. } => Self::Dictionary(Arc::new(DictionaryPiece {
                file: piece_file,
                last_bucket: terms.last().map_or(0, |[key, ..]| bucket_of_term_key(key)),
                terms: Table::new(file.clone(), terms, cache),
                hashes: Table::new(file, hashes, cache),
                word_file: WordFileSlot::default(),
            })),
        })
    }

    /// Opens a piece, which must be the one that a manifest lists as `name`.
    pub fn open_listed(disk: &Disk, dir: &str, name: &PieceName, cache: &Cache) -> Result<Self> {
        let piece = Self::open(disk, dir, name.number, name.adopted_at, name.buckets, cache)?;
        if piece.file().name != (PieceName { continues_run: false, floor: None, ..name.clone() }) {
            let name = piece_name(name.number);
            return Err(Error::Corrupt(format!("{dir}/{name} is not the file that the manifest lists")));
        }
        Ok(piece)
    }

    /// Reads the whole piece, and checks every checksum in it.
    pub fn verify(&self) -> Result<()> {
        for directory in self.directories() {
            for index_page in 0..directory.len() {
                directory.verify_index_page(&self.file().file, index_page, usize::MAX)?;
            }
        }
        Ok(())
    }

    pub fn file(&self) -> &PieceFile {
        match self {
            Self::Index(piece) => &piece.file,
            Self::Dictionary(piece) => &piece.file,
        }
    }

    pub fn number(&self) -> u64 {
        self.file().name.number
    }

    /// In the dictionary, it begins with the last term's key. `None` if the piece is empty.
    pub fn last_key(&self) -> Option<Key> {
        self.directories()[0].last()
    }

    /// Whether one bulk load brought both, and this one can come after `previous` in a run.
    pub fn continues_load(&self, previous: &Self) -> Result<bool> {
        let [name, previous_name] = [self, previous].map(|piece| &piece.file().name);
        if name.adopted_at == 0
            || (name.adopted_at, name.order) != (previous_name.adopted_at, previous_name.order)
        {
            return Ok(false);
        }
        let Some(last) = previous.last_key() else { return Ok(false) };
        Ok(match self {
            Self::Index(piece) => {
                piece.table.block_at(&[0; 3])?.is_some_and(|(block, _)| block.quad(0)[..3] > last[..])
            }
            Self::Dictionary(_) => name.buckets_in(ShardId::ALL).start > bucket_of_term_key(last[0]),
        })
    }

    pub fn directories(&self) -> Vec<&Directory> {
        match self {
            Self::Index(piece) => {
                let of_graphs = piece.extras.iter().flat_map(|it| &it.graph_tables).map(|(_, table)| table);
                [&piece.table].into_iter().chain(of_graphs).map(Table::index_pages).collect()
            }
            Self::Dictionary(piece) => vec![piece.terms.index_pages(), piece.hashes.index_pages()],
        }
    }
}

fn open_file(disk: &Disk, dir: &str, number: u64) -> Result<File> {
    let path = format!("{dir}/{}", piece_name(number));
    if !disk.exists(&path)? {
        return Err(Error::Corrupt(format!("{path} is missing")));
    }
    disk.open(path)
}

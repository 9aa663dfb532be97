//! Open run files, and the seven lists in which a shard keeps them.

use std::sync::Arc;

use hexad_model::{Commit, Error, GraphTarget, Order, Result};
use hexad_runtime::{Disk, File, Reservation};
use serde::{Deserialize, Serialize};

use crate::Cache;
use crate::cache::FilterCharge;
use crate::codec::{IndexBlock, TermBlock};
use crate::file::{Arrival, Directory, Inventory, Root, Summary, Table, unseal};
use crate::filter::Filter;

pub(crate) const RUN_EXTENSION: &str = ".run";

pub(crate) fn run_name(number: u64) -> String {
    format!("{number:08}{RUN_EXTENSION}")
}

/// How the manifest names a run.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RunName {
    pub number: u64,
    pub checksum: u64,
    /// A bulk load's files are written before their commit is known. Zero for other runs.
    pub adopted_at: Commit,
    /// `None` for a run of the dictionary. It tells what is lost if the run cannot even be opened.
    pub order: Option<Order>,
    /// What a run of the dictionary holds, so that it can be written again if it is lost.
    pub inventory: Option<Inventory>,
}

pub(crate) struct RunFile {
    pub name: RunName,
    pub file: Arc<File>,
    pub bytes: u64,
}

pub(crate) struct IndexRun {
    pub file: RunFile,
    pub order: Order,
    /// Its commits take `adopted_at` into account.
    pub summary: Summary,
    pub table: Table<IndexBlock>,
    filter: Option<RunFilter>,
    _charge: Reservation,
}

/// A run's Bloom filter. It cannot be evicted, and counts against the cache.
pub(crate) struct RunFilter {
    pub filter: Filter,
    _charge: FilterCharge,
}

impl RunFilter {
    /// An empty filter for a run of these [sizes](IndexRun::sizes), unless filters have used up their share of the cache.
    pub fn new(order: Order, sizes: [usize; 3], cache: &Cache) -> Option<Self> {
        let bytes = Filter::bytes_for(order, sizes);
        cache.charge_filter(bytes).map(|charge| Self { filter: Filter::new(bytes), _charge: charge })
    }
}

impl IndexRun {
    #[inline]
    pub fn filter(&self) -> Option<&Filter> {
        self.filter.as_ref().map(|held| &held.filter)
    }

    /// How many distinct values its first column has, how many its first two have, and how many entries there are.
    pub fn sizes(&self) -> [usize; 3] {
        [self.summary.distinct_firsts, self.table.end().pairs, self.summary.entries]
            .map(|count| count as usize)
    }

    /// The stamp that all entries have in place of their stored one.
    #[inline]
    pub fn adopted_stamp(&self) -> Option<u64> {
        (self.file.name.adopted_at != 0).then_some(self.file.name.adopted_at << 1 | 1)
    }

    /// Whether a clear might hide any of its entries.
    pub fn is_touched_by(&self, commit: Commit, target: GraphTarget) -> bool {
        self.summary.first_commit < commit && self.summary.entries_in(target) != Some(0)
    }
}

pub(crate) struct DictionaryRun {
    pub file: RunFile,
    pub terms: Table<TermBlock>,
    pub hashes: Table<IndexBlock>,
}

impl DictionaryRun {
    pub fn inventory(&self) -> Inventory {
        self.file.name.inventory.expect("a run of the dictionary has an inventory")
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
pub(crate) enum Run {
    Index(Arc<IndexRun>),
    Dictionary(Arc<DictionaryRun>),
}

impl Run {
    pub fn open(
        disk: &Disk,
        dir: &str,
        number: u64,
        adopted_at: Commit,
        filter: Option<RunFilter>,
        cache: &Cache,
    ) -> Result<Self> {
        Self::of_file(open_file(disk, dir, number)?, number, adopted_at, filter, cache)
    }

    /// As [`Run::open`], for a file that need not be in a store's folder.
    pub fn of_file(
        file: File,
        number: u64,
        adopted_at: Commit,
        filter: Option<RunFilter>,
        cache: &Cache,
    ) -> Result<Self> {
        let file = Arc::new(file);
        file.expect_random_reads();
        let (root, checksum) = unseal(&file)?;
        let (order, inventory) = match &root {
            Root::Index { order, .. } => (Some(*order), None),
            Root::Dictionary { inventory, .. } if adopted_at == 0 => (None, Some(*inventory)),
            Root::Dictionary { inventory, .. } => (None, Some(inventory.adopted_at(adopted_at))),
        };
        let run_file = RunFile {
            name: RunName { number, checksum, adopted_at, order, inventory },
            bytes: file.len()?,
            file: file.clone(),
        };
        Ok(match root {
            Root::Index { order, mut summary, entries } => {
                if adopted_at != 0 {
                    (summary.first_commit, summary.last_commit) = (adopted_at, adopted_at);
                }
                let listed = summary.heavy_objects.len() + summary.graphs.as_ref().map_or(0, Vec::len);
                let _charge = cache.charge(size_of::<IndexRun>() + listed * size_of::<(u64, u64)>());
                let table = Table::new(file, entries, cache);
                Self::Index(Arc::new(IndexRun { file: run_file, order, summary, table, filter, _charge }))
            }
            Root::Dictionary { terms, hashes, .. } => Self::Dictionary(Arc::new(DictionaryRun {
                file: run_file,
                terms: Table::new(file.clone(), terms, cache),
                hashes: Table::new(file, hashes, cache),
            })),
        })
    }

    /// Opens a run, which must be the one that a manifest lists as `name`.
    pub fn open_listed(disk: &Disk, dir: &str, name: &RunName, cache: &Cache) -> Result<Self> {
        let run = Self::open(disk, dir, name.number, name.adopted_at, None, cache)?;
        if run.file().name != *name {
            let name = run_name(name.number);
            return Err(Error::Corrupt(format!("{dir}/{name} is not the file that the manifest lists")));
        }
        Ok(run)
    }

    /// Reads the whole run, and checks every checksum in it.
    pub fn verify(&self) -> Result<()> {
        for directory in self.directories() {
            for index_page in 0..directory.len() {
                directory.verify_index_page(&self.file().file, index_page, usize::MAX)?;
            }
        }
        Ok(())
    }

    pub fn file(&self) -> &RunFile {
        match self {
            Self::Index(run) => &run.file,
            Self::Dictionary(run) => &run.file,
        }
    }

    pub fn number(&self) -> u64 {
        self.file().name.number
    }

    pub fn is_empty(&self) -> bool {
        self.directories().iter().all(|directory| directory.len() == 0)
    }

    pub fn directories(&self) -> Vec<&Directory> {
        match self {
            Self::Index(run) => vec![run.table.index_pages()],
            Self::Dictionary(run) => vec![run.terms.index_pages(), run.hashes.index_pages()],
        }
    }
}

fn open_file(disk: &Disk, dir: &str, number: u64) -> Result<File> {
    let path = format!("{dir}/{}", run_name(number));
    if !disk.exists(&path)? {
        return Err(Error::Corrupt(format!("{path} is missing")));
    }
    disk.open(path)
}

/// A list for each ordering and one for the dictionary, each oldest first. They are compacted separately.
#[derive(Clone, Default)]
pub(crate) struct Runs {
    pub indexes: [Vec<Arc<IndexRun>>; 6],
    pub dictionaries: Vec<Arc<DictionaryRun>>,
}

impl Runs {
    #[inline]
    pub fn index(&self, order: Order) -> &[Arc<IndexRun>] {
        &self.indexes[order as usize]
    }

    pub fn iter(&self) -> impl Iterator<Item = Run> {
        let indexes = self.indexes.iter().flatten().cloned().map(Run::Index);
        indexes.chain(self.dictionaries.iter().cloned().map(Run::Dictionary))
    }

    /// The length of the longest list.
    pub fn depth(&self) -> usize {
        self.indexes.iter().map(Vec::len).fold(self.dictionaries.len(), usize::max)
    }

    /// Adds a run as the newest of its list. An empty one is left out.
    pub fn push(&mut self, run: Run) {
        match run {
            _ if run.is_empty() => {}
            Run::Index(run) => self.indexes[run.order as usize].push(run),
            Run::Dictionary(run) => self.dictionaries.push(run),
        }
    }

    /// These runs, with `output` in place of the neighbours that it was merged from.
    pub fn replacing(&self, inputs: &[u64], output: &Run) -> Self {
        let mut runs = Self::default();
        for run in self.iter() {
            if run.number() == inputs[0] {
                runs.push(output.clone());
            } else if !inputs.contains(&run.number()) {
                runs.push(run);
            }
        }
        runs
    }
}

//! How one load is carried out.

use std::path::PathBuf;

use hexad_model::Term;
use hexad_tables::{Mapping, Quotes};
use oxrdf::NamedNode;

/// For the program itself, its connections and the counts of hubs.
const FIXED_BYTES: usize = 48 << 20;
/// Below this, chunks repeat so many terms that fewer threads are faster.
const THREAD_BYTES_MIN: usize = 32 << 20;
const CHUNK_BYTES_MIN: usize = 2 << 20;
/// Larger chunks gain little, and their tables miss the processor's caches more.
const CHUNK_BYTES_MAX: usize = 256 << 20;

/// The command needs this much, whatever it is given.
const MEMORY_BYTES_MIN: usize = 64 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// Each document's blank nodes are new, and distinct from every other document's.
    Documents,
    /// Every term was in a store before, and is taken exactly as it is.
    Backup,
}

pub(crate) struct Settings {
    pub threads: usize,
    pub memory_bytes: usize,
    pub quiet: bool,
    pub temp_dir: PathBuf,
    /// Where triples without a graph go.
    pub graph: Option<NamedNode>,
    /// Whether what `graph` holds is removed in the load's commit.
    pub replaces_graph: bool,
    /// Whether a source that gives no statement is an error.
    pub refuses_empty_sources: bool,
    /// Whether it is an error if the input has far fewer triples than `graph`.
    pub refuses_shrinking: bool,
    /// Whether a quad that names another graph than `graph` is an error.
    pub has_one_graph: bool,
    /// Whether invalid statements are left out, rather than errors.
    pub is_lenient: bool,
    /// Where JSON-LD contexts may be fetched from.
    pub context_places: Vec<reqwest::Url>,
    /// The contexts that are read from files instead.
    pub context_copies: Vec<(reqwest::Url, PathBuf)>,
    /// What makes triples of the inputs, if they are tables.
    pub mapping: Option<Mapping>,
    pub quotes: Quotes,
    pub origin: Origin,
}

impl Settings {
    /// Uses fewer threads if the memory would not feed them all.
    pub fn new(threads: usize, memory_bytes: usize, temp_dir: PathBuf) -> Self {
        let threads = threads.min(memory_bytes.saturating_sub(FIXED_BYTES) / THREAD_BYTES_MIN).max(1);
        Self {
            threads,
            memory_bytes,
            quiet: false,
            temp_dir,
            graph: None,
            replaces_graph: false,
            refuses_empty_sources: false,
            refuses_shrinking: false,
            has_one_graph: false,
            is_lenient: false,
            context_places: Vec::new(),
            context_copies: Vec::new(),
            mapping: None,
            quotes: Quotes::Enclose,
            origin: Origin::Documents,
        }
    }

    pub fn replaced_graph(&self) -> Option<Term> {
        self.graph.as_ref().filter(|_| self.replaces_graph).map(|graph| Term::iri(graph.as_str()))
    }

    /// What the readers of all threads may each hold at once.
    pub fn reader_share_bytes(&self) -> usize {
        self.memory_bytes.max(MEMORY_BYTES_MIN) / self.threads / 8
    }

    /// What one reader at a time may hold.
    pub fn reader_bytes_max(&self) -> usize {
        self.memory_bytes.max(MEMORY_BYTES_MIN) / 2
    }

    /// What the windows of all decompressors may hold, beside chunks and a reader of these sizes. That is never less
    /// than the readers' shares.
    pub fn window_bytes_max(&self, chunk_bytes: usize, reader_bytes: usize) -> usize {
        // Chunks take up to a quarter more than they count, for the arrays that spilling makes.
        let left = self.memory_bytes.saturating_sub(FIXED_BYTES + chunk_bytes * 5 / 4 + reader_bytes);
        left.max(self.threads * self.reader_share_bytes())
    }

    /// The most that one thread holds of the data. The rest of its share is for buffers, and for arrays
    /// that have just doubled.
    pub fn chunk_bytes(&self) -> usize {
        let share_bytes = self.memory_bytes.saturating_sub(FIXED_BYTES) / self.threads;
        (share_bytes * 2 / 5).clamp(CHUNK_BYTES_MIN, CHUNK_BYTES_MAX)
    }
}

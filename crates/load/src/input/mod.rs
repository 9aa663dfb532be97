//! Step 1: reads every input into chunks. Nothing is sent to the cluster until all of it has parsed.
//!
//! Reader threads decompress, and cut the line-based syntaxes into blocks. Parser threads take a block or a
//! whole document at a time, and each fills a chunk of its own.

pub(crate) mod chunk;
pub(crate) mod source;

use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender};
use hexad_formats::{BlankNodes, Block, Blocks, Document, Sink};
use hexad_model::{Error, Result, TermParts};
use indicatif::ProgressBar;
use parking_lot::Mutex;

use self::chunk::{ChunkBuilder, Parsed};
use self::source::Source;
use crate::parallel;
use crate::partitions::Partitions;
use crate::progress::Stop;
use crate::scratch::ScratchSpace;
use crate::settings::{Origin, Settings};

const BLOCK_BYTES: usize = 512 << 10;

/// A document's position among the inputs, and the lines before a block of it.
type Place = (usize, u64);

enum Work {
    Block(Block),
    WholeDocument,
}

struct Input<'a> {
    sources: &'a [Source],
    /// How to read each source.
    documents: Vec<Document>,
    settings: &'a Settings,
    progress: &'a ProgressBar,
    stop: &'a Stop,
    /// The earliest error so far. Blocks are parsed out of order, and a user wants the first bad line.
    error: Mutex<Option<(Place, Error)>>,
    spare_buffers: Mutex<Vec<Vec<u8>>>,
}

pub(crate) fn parse(
    sources: &[Source],
    settings: &Settings,
    partitions: &Partitions,
    space: &Arc<ScratchSpace>,
    progress: &ProgressBar,
    stop: &Stop,
) -> Result<Parsed> {
    let document = |source: &Source| {
        let blank_nodes = match settings.origin {
            Origin::Documents => BlankNodes::Fresh(rand::random()),
            Origin::Backup => BlankNodes::Restored,
        };
        Document::new(source.format, source.base_iri.as_deref(), blank_nodes)
    };
    let documents = sources.iter().map(document).collect::<Result<_>>()?;
    let (error, spare_buffers) = Default::default();
    let input = Input { sources, documents, settings, progress, stop, error, spare_buffers };
    let parsed = Mutex::new(Parsed::new(partitions));
    let chunks = (0..settings.threads)
        .map(|_| ChunkBuilder::new(settings.chunk_bytes(), partitions, space, &parsed))
        .collect::<Result<Vec<_>>>()?;
    let (sender, receiver) = crossbeam_channel::bounded(settings.threads);
    std::thread::scope(|scope| {
        for chunk in chunks {
            let (input, receiver) = (&input, receiver.clone());
            scope.spawn(move || input.parse_all(&receiver, chunk));
        }
        drop(receiver);
        let sender = sender;
        parallel::map(0..sources.len(), settings.threads, |index| {
            input.read(index, &sender);
            stop.check()
        })
    })?;
    match input.error.into_inner() {
        Some(((index, _), error)) => Err(match sources.get(index) {
            Some(source) => naming(source, error),
            None => error,
        }),
        None => Ok(parsed.into_inner()),
    }
}

/// Adds the name of the document to an error that is the document's fault.
fn naming(source: &Source, error: Error) -> Error {
    let name = &source.name;
    match error {
        Error::Syntax { message, line, column } => {
            Error::Invalid(format!("{name}:{line}:{column}: syntax error on line {line}: {message}"))
        }
        Error::Invalid(problem) | Error::OverBudget(problem) => Error::Invalid(format!("{name}: {problem}")),
        other => other,
    }
}

/// Puts the quads of documents into a chunk.
struct ChunkSink<'a, 'c> {
    input: &'a Input<'a>,
    chunk: ChunkBuilder<'c>,
}

impl Sink for ChunkSink<'_, '_> {
    #[inline]
    fn quad(&mut self, triple: [TermParts<'_>; 3], graph: Option<TermParts<'_>>) -> Result<()> {
        let given = self.input.settings.graph.as_ref().map(|iri| TermParts::Iri(iri.as_str()));
        self.chunk.push(triple, graph.or(given))
    }

    fn reserve(&mut self, bytes: usize) -> Result<()> {
        self.input.reserve(bytes)
    }
}

impl Input<'_> {
    fn reserve(&self, bytes: usize) -> Result<()> {
        let bytes_max = self.settings.reader_bytes();
        if bytes > bytes_max {
            return Err(Error::OverBudget(format!(
                "a term, a line or a nest needs more than {} MiB to read; raise --memory, or lower --threads",
                bytes_max >> 20
            )));
        }
        self.stop.check()
    }

    fn read(&self, index: usize, parsers: &Sender<(Place, Work)>) {
        let send = |place, work| !self.is_moot(place) && parsers.send((place, work)).is_ok();
        if !self.documents[index].is_line_based() {
            send((index, 0), Work::WholeDocument);
            return;
        }
        let mut blocks = match self.sources[index].read(self.progress, self.settings) {
            Ok(text) => Blocks::new(text, BLOCK_BYTES),
            Err(error) => return self.fail((index, 0), error),
        };
        loop {
            let buffer = self.spare_buffers.lock().pop().unwrap_or_default();
            match blocks.next(buffer, |bytes| self.reserve(bytes)) {
                Ok(Some(block)) => {
                    if !send((index, block.lines_before), Work::Block(block)) {
                        return;
                    }
                }
                Ok(None) => return,
                Err(error) => {
                    let lines = blocks.lines();
                    return self.fail((index, lines), Error::Invalid(format!("after line {lines}: {error}")));
                }
            }
        }
    }

    fn parse_all(&self, work: &Receiver<(Place, Work)>, chunk: ChunkBuilder<'_>) {
        let mut sink = ChunkSink { input: self, chunk };
        for (place, work) in work.iter().filter(|(place, _)| !self.is_moot(*place)) {
            let document = &self.documents[place.0];
            let parsed = match work {
                Work::Block(block) => {
                    let parsed = document.read_block(&block, &mut sink);
                    self.spare_buffers.lock().push(block.text);
                    parsed
                }
                Work::WholeDocument => self.sources[place.0]
                    .read(self.progress, self.settings)
                    .and_then(|text| document.read(text, &mut sink)),
            };
            parsed.unwrap_or_else(|error| self.fail(place, error));
        }
        sink.chunk.spill().unwrap_or_else(|error| self.fail((usize::MAX, 0), error));
    }

    /// Whether the load fails whatever is at `place`.
    fn is_moot(&self, place: Place) -> bool {
        self.stop.check().is_err() || self.error.lock().as_ref().is_some_and(|(first, _)| *first < place)
    }

    fn fail(&self, place: Place, error: Error) {
        let mut first = self.error.lock();
        if first.as_ref().is_none_or(|(first, _)| place < *first) {
            *first = Some((place, error));
        }
    }
}

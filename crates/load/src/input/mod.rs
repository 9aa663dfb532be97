//! Step 1: reads every input into chunks. Nothing is sent to the cluster until all of it has parsed.
//!
//! Reader threads decompress, and cut tables and the line-based syntaxes into blocks. Parser threads take a block or a
//! whole document at a time, and each fills a chunk of its own.

mod allowance;
pub(crate) mod chunk;
pub(crate) mod contexts;
mod ill_typed;
mod imports;
mod notes;
pub(crate) mod source;
mod table_folders;
pub(crate) mod tables;
pub(crate) mod unfinished;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use crossbeam_channel::{Receiver, Sender};
use hexad_formats::{BlankNodes, Block, Document, RemoteContext, Sink, extension};
use hexad_model::{Error, Result, TermParts};
use hexad_tables::{Part, Tally};
use indicatif::ProgressBar;
use parking_lot::Mutex;

use self::allowance::{Allowance, SharedMemory};
use self::chunk::{ChunkBuilder, Parsed};
use self::contexts::Contexts;
use self::source::{Source, Syntax};
use crate::cluster::Cluster;
use crate::parallel;
use crate::partitions::Partitions;
use crate::progress::Stop;
use crate::scratch::ScratchSpace;
use crate::settings::{Origin, Settings};

const BLOCK_BYTES: usize = 512 << 10;
/// How much of one source `--lenient` may leave out. Beyond that, it is more likely to be an error page than data.
const LEFT_OUT_PERCENT_MAX: u64 = 10;
/// A short source may lose this many statements all the same, if that is at most half of them, or its syntax has been shown.
const LEFT_OUT_FEW: u64 = 10;

/// A document's position among the inputs, and the lines before a block of it.
type Place = (usize, u64);

/// A buffer grows by doubling, so only a long line takes it beyond this. It is then freed as soon as it is parsed.
const BUFFER_BYTES_KEPT: usize = 4 * BLOCK_BYTES;

enum Text {
    Block(Block),
    WholeDocument,
    Rows(Part),
}

struct Work {
    place: Place,
    text: Text,
    /// Dropped once the text has been parsed, for a reader thread that waits for that.
    _unfinished: Option<Sender<()>>,
}

struct Input<'a> {
    sources: &'a [Source],
    /// How to read each source, unless it is a table.
    documents: Vec<Option<Document>>,
    settings: &'a Settings,
    progress: &'a ProgressBar,
    stop: &'a Stop,
    /// The earliest error so far. Blocks are parsed out of order, and a user wants the first bad line.
    error: Mutex<Option<(Place, Error)>>,
    spare_buffers: Mutex<Vec<Vec<u8>>>,
    memory: &'a SharedMemory,
    contexts: Contexts<'a>,
    /// One for each source.
    counts: Vec<Counts>,
    /// What is wrong with one of the statements that have too long a term, and how many there are. The load fails only
    /// at the end of the input, so that it can say so.
    too_long: Mutex<Option<(Error, u64)>>,
    /// The keys of JSON-LD that a warning has named.
    unmapped_keys: Mutex<hexad_formats::UnmappedKeys>,
    imports: imports::Imports,
}

/// How many statements a source has given, and how many of its statements `--lenient` has left out.
#[derive(Default)]
struct Counts {
    given: AtomicU64,
    left_out: AtomicU64,
    /// Whether any of the latter does not even look like a statement.
    has_other_text: AtomicBool,
    rows: Mutex<Tally>,
}

impl Counts {
    /// Refuses a source that looks like what a failed producer or download leaves.
    ///
    /// If it `is_read_whole`, all of it has fitted its grammar, and only terms were invalid. Lines and rows show no such thing.
    fn check(&self, settings: &Settings, is_read_whole: bool) -> Result<()> {
        let is_empty = self.given.load(Relaxed) == 0;
        // A bad row is one problem, however many statements a good one gives.
        let (given, left_out, unit) = match *self.rows.lock() {
            Tally { rows: 0, .. } => (self.given.load(Relaxed), self.left_out.load(Relaxed), "statement"),
            Tally { rows, invalid, .. } => (rows - invalid, invalid, "row"),
        };
        let all = given + left_out;
        // A download that fails early leaves a few statements and a message, which must not replace a graph.
        let may_lose_few = !(settings.replaces_graph && self.has_other_text.load(Relaxed));
        let few =
            if is_read_whole && !settings.replaces_graph { LEFT_OUT_FEW } else { given.min(LEFT_OUT_FEW) };
        let is_tolerable = left_out <= all * LEFT_OUT_PERCENT_MAX / 100 || may_lose_few && left_out <= few;
        let problem = match (is_empty, is_tolerable) {
            (true, true) if settings.refuses_empty_sources => {
                return Err(Error::Invalid(
                    "it gives no statement. If it is meant to be empty, add --allow-empty".into(),
                ));
            }
            (_, true) => return Ok(()),
            (true, false) => "no statement of it is valid".to_owned(),
            (false, false) => {
                format!("{left_out} of its {all} {unit}s are invalid, which is too many to leave out")
            }
        };
        Err(Error::Invalid(format!(
            "{problem}; is it the right file, in the right syntax? If so, repair it first"
        )))
    }
}

pub(crate) fn parse(
    sources: &[Source],
    settings: &Settings,
    partitions: &Partitions,
    space: &Arc<ScratchSpace>,
    progress: &ProgressBar,
    cluster: &Cluster,
) -> Result<Parsed> {
    let (stop, contexts) = (&*cluster.stop, Contexts::new(settings, &cluster.runtime));
    let document = |source: &Source| {
        let blank_nodes = match settings.origin {
            Origin::Documents => BlankNodes::Fresh(rand::random()),
            Origin::Backup => BlankNodes::Restored,
        };
        match source.syntax {
            Syntax::Rdf(format) => Document::new(format, source.base_iri.as_deref(), blank_nodes)
                .map(|it| Some(it.guessing_format(extension(&source.name).as_deref() == Some("owl")))),
            Syntax::Table => Ok(None),
        }
    };
    let documents = sources.iter().map(document).collect::<Result<_>>()?;
    let (error, spare_buffers, too_long) = Default::default();
    let memory = &SharedMemory::default();
    let input = Input {
        sources,
        documents,
        settings,
        progress,
        stop,
        error,
        spare_buffers,
        memory,
        contexts,
        too_long,
        unmapped_keys: Mutex::default(),
        imports: Default::default(),
        counts: sources.iter().map(|_| Counts::default()).collect(),
    };
    let parsed = Mutex::new(Parsed::new(partitions));
    let chunks = (0..settings.threads)
        .map(|_| ChunkBuilder::new(settings.chunk_bytes(), partitions, space, &parsed, memory))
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
        None => {
            if let Some((error, count)) = input.too_long.into_inner() {
                return Err(Error::Invalid(format!("{error} (statements with such a term: {count})")));
            }
            for ((source, counts), document) in sources.iter().zip(&input.counts).zip(&input.documents) {
                if let Some(warning) = counts.rows.lock().barren.warning() {
                    progress.suspend(|| eprintln!("warning: {}: {warning}.", source.name));
                }
                let is_read_whole = document.as_ref().is_some_and(|it| !it.is_line_based());
                counts.check(settings, is_read_whole).map_err(|error| naming(source, error))?;
            }
            let parsed = parsed.into_inner();
            warn(&parsed, input.counts.iter().map(|counts| counts.left_out.load(Relaxed)).sum());
            if settings.origin != Origin::Backup {
                input.imports.warn();
            }
            Ok(parsed)
        }
    }
}

/// Prints the warnings about an input that has been read to its end.
fn warn(parsed: &Parsed, left_out: u64) {
    match left_out {
        0 => {}
        1 => eprintln!("warning: 1 invalid statement was left out."),
        _ => eprintln!("warning: {left_out} invalid statements were left out."),
    }
    parsed.ill_typed.warn();
    if let Some(problem) = &parsed.special_graph {
        eprintln!("warning: the input's quads are loaded as they are, but {problem}.");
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
struct ChunkSink<'a, 'c, 'i> {
    input: &'a Input<'a>,
    source: &'a Source,
    counts: &'a Counts,
    chunk: &'a mut ChunkBuilder<'c>,
    allowance: &'a Allowance<'i>,
    quad_count: u64,
}

impl Sink for ChunkSink<'_, '_, '_> {
    #[inline]
    fn quad(&mut self, triple: [TermParts<'_>; 3], graph: Option<TermParts<'_>>) -> Result<()> {
        let given = self.input.settings.graph.as_ref().map(|iri| TermParts::Iri(iri.as_str()));
        if let Some(other) = graph.filter(|_| self.input.settings.has_one_graph && graph != given) {
            return Err(Error::Invalid(format!(
                "it names the graph {}, but with --replace, or without the admin role, a load may change only the \
                 graph of --graph",
                other.to_rdf()
            )));
        }
        // An older version took longer terms. Its backups are limited only by the nodes' memory.
        if self.input.settings.origin != Origin::Backup
            && let Err(error) =
                triple.into_iter().chain(graph.or(given)).try_for_each(TermParts::check_length)
        {
            self.input.too_long.lock().get_or_insert_with(|| (naming(self.source, error), 0)).1 += 1;
            return Ok(());
        }
        self.quad_count += 1;
        self.input.imports.note(triple);
        self.chunk.push(triple, graph.or(given))
    }

    fn reserve(&mut self, bytes: usize) -> Result<()> {
        self.allowance.reserve(bytes)?;
        self.input.stop.check()
    }

    fn is_lenient(&self) -> bool {
        self.input.settings.is_lenient
    }

    fn replaces_graph(&self) -> bool {
        self.input.settings.replaces_graph
    }

    fn left_out(&mut self, problem: Error) {
        self.counts.left_out.fetch_add(1, Relaxed);
        let name = &self.source.name;
        self.input.progress.suspend(|| match problem {
            Error::Syntax { message, line, column } => {
                eprintln!("{name}:{line}:{column}: left out: {message}")
            }
            other => eprintln!("{name}: left out: {other}"),
        });
    }

    fn note_other_text(&mut self) {
        self.counts.has_other_text.store(true, Relaxed);
    }

    fn note_unmapped_key(&mut self, key: &str) {
        let mut named = self.input.unmapped_keys.lock();
        if named.note(key) {
            let problem = match key {
                "@direction" => "RDF 1.1 has no @direction, so text is loaded without it".to_owned(),
                "@value" | "@list" => format!("a {key} that belongs to no property is not loaded"),
                _ => format!(
                    "no @context maps the key {:?}, so its values are not loaded",
                    format!("{key:.200}")
                ),
            };
            let more = if named.is_full() { " Further such keys are not named." } else { "" };
            self.input.progress.suspend(|| eprintln!("warning: {}: {problem}.{more}", self.source.name));
        }
    }

    fn fetch_context(&mut self, url: &str) -> Result<RemoteContext> {
        self.input.contexts.get(url)
    }
}

impl Input<'_> {
    fn allowance(&self) -> Allowance<'_> {
        Allowance::new(self.settings, self.memory)
    }

    /// Gives `text` to a parser thread, and returns whether to go on reading.
    ///
    /// A long block is waited for, so that there is only one at a time. So is a whole document, whose parser may
    /// itself wait for the large allowance. There are as many parsers as readers, so the reader that holds the
    /// allowance then always finds a parser that is free.
    fn send(&self, parsers: &Sender<Work>, place: Place, text: Text) -> bool {
        let is_short = match &text {
            Text::Block(block) => block.text.capacity() <= BUFFER_BYTES_KEPT,
            Text::Rows(part) => !part.is_long(),
            Text::WholeDocument => false,
        };
        let (_unfinished, finished) = (!is_short).then(|| crossbeam_channel::bounded(0)).unzip();
        let is_sent = !self.is_moot(place) && parsers.send(Work { place, text, _unfinished }).is_ok();
        if let Some(finished) = finished.filter(|_| is_sent) {
            let _ = finished.recv();
        }
        is_sent
    }

    fn read(&self, index: usize, parsers: &Sender<Work>) {
        let Some(document) = &self.documents[index] else { return self.read_table(index, parsers) };
        if !document.is_line_based() {
            self.send(parsers, (index, 0), Text::WholeDocument);
            return;
        }
        let allowance = self.allowance();
        let text = self.sources[index].read(self.progress, self.settings, &allowance);
        let mut blocks =
            match text.and_then(|text| document.blocks(text, BLOCK_BYTES, self.settings.is_lenient)) {
                Ok(blocks) => blocks,
                Err(error) => return self.fail((index, 0), error),
            };
        loop {
            let buffer = self.spare_buffers.lock().pop().unwrap_or_default();
            match blocks.next(buffer, |bytes| allowance.reserve(bytes).and_then(|()| self.stop.check())) {
                Ok(Some(block)) => {
                    if !self.send(parsers, (index, block.lines_before), Text::Block(block)) {
                        return;
                    }
                }
                Ok(None) => return,
                Err(error @ Error::Syntax { .. }) => return self.fail((index, blocks.lines()), error),
                Err(error) => {
                    let lines = blocks.lines();
                    return self.fail((index, lines), Error::Invalid(format!("after line {lines}: {error}")));
                }
            }
        }
    }

    fn parse_all(&self, work: &Receiver<Work>, mut chunk: ChunkBuilder<'_>) {
        for Work { place, text, _unfinished } in work.iter().filter(|work| !self.is_moot(work.place)) {
            let document = || self.documents[place.0].as_ref().expect("only a table has no document");
            let allowance = self.allowance();
            let mut sink = ChunkSink {
                input: self,
                source: &self.sources[place.0],
                counts: &self.counts[place.0],
                chunk: &mut chunk,
                allowance: &allowance,
                quad_count: 0,
            };
            let parsed = match text {
                Text::Block(block) => {
                    let parsed = document().read_block(&block, &mut sink);
                    if block.text.capacity() <= BUFFER_BYTES_KEPT {
                        self.spare_buffers.lock().push(block.text);
                    }
                    parsed
                }
                Text::WholeDocument => self.sources[place.0]
                    .read(self.progress, self.settings, &allowance)
                    .and_then(|text| document().read(text, &mut sink)),
                Text::Rows(part) => (part.map(self.mapping(), &mut sink))
                    .map(|rows| self.counts[place.0].rows.lock().add(rows)),
            };
            sink.counts.given.fetch_add(sink.quad_count, Relaxed);
            parsed.unwrap_or_else(|error| self.fail(place, error));
        }
        chunk.spill().unwrap_or_else(|error| self.fail((usize::MAX, 0), error));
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

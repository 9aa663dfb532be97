//! Documents whose triples do not fit in memory. They are parsed as they are read back, into a [large write](Spool).
//! N-Triples and N-Quads are parsed by several threads.
//!
//! JSON-LD and RDF/XML are left out, since [`documents`](crate::documents) needs all of their text at hand.

use std::io::{BufReader, Read};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, SyncSender, TrySendError, sync_channel};

use axum::http::{HeaderMap, header};
use futures::future::join_all;
use hexad_formats::{BlankNodes, Block, Document, Sink};
use hexad_model::{Error, Id, Quad, Result, Term, TermParts};
use hexad_node::{Part, Spool, StagedWrite};
use hexad_runtime::Pool;
use oxrdf::NamedNode;
use oxrdfio::RdfFormat;
use parking_lot::Mutex;
use spargebra::term::GraphName;
use tokio::sync::mpsc;

use crate::Server;
use crate::documents::{Target, UntilAbandoned, WINDOW_BYTES_MAX, out_of_time, unreadable};
use crate::parameters::header_text;
use crate::room::Room;
use crate::spool::Contents;

/// A document's text, and the text of its triples, may each be so many times as long as it is stored, and a little more.
/// Real ones stay under a hundred. Others would keep a thread and the node's turn for as long as their timeout allows.
const EXPANSION_MAX: u64 = 1000;
const EXPANDED_BYTES_ALLOWED: u64 = 64 << 20;
/// With more, the parts would only wait for the log to number their terms.
const PARSERS_MAX: usize = 4;
/// A part that is being filled takes up to this many times its size, with its parser's block.
const PARSER_PARTS: usize = 4;
/// A shorter document is parsed in a second or so, and keeps the ordinary priority.
const GIVING_WAY_BYTES: u64 = 128 << 20;
const BLOCKS_PER_PART: usize = 4;

pub struct LongDocument {
    pub format: RdfFormat,
    /// It may be compressed.
    pub text: Contents,
    /// How much memory that takes, if nothing else counts it.
    pub held_bytes: usize,
}

/// The syntax of a body, if that may be a long document.
pub fn format_of(headers: &HeaderMap) -> Option<RdfFormat> {
    let media_type =
        header_text(headers, header::CONTENT_TYPE)?.split(';').next()?.trim().to_ascii_lowercase();
    RdfFormat::from_media_type(&media_type)
        .filter(|it| !matches!(it, RdfFormat::RdfXml | RdfFormat::JsonLd { .. }))
}

/// Gets the document's triples ready to be committed to the `target`.
pub async fn stage(
    server: &Arc<Server>,
    LongDocument { format, text, held_bytes }: LongDocument,
    base: &NamedNode,
    target: Target,
    mut room: Room,
) -> Result<StagedWrite> {
    let (env, held_bytes) = (server.node.env(), held_bytes + WINDOW_BYTES_MAX);
    let mut spool = Spool::open(&server.node, room.deadline).await?;
    let (mut step, (sender, mut parts)) = (spool.new_step(), mpsc::channel(1));
    let document = Document::new(format, Some(base.as_str()), BlankNodes::Fresh(env.random.u128()))?;
    let parsers = if document.is_line_based() { (env.cpu.cores() / 2).clamp(1, PARSERS_MAX) } else { 1 };
    let (part_bytes, is_long) = (step.part_bytes(), text.len_bytes() > GIVING_WAY_BYTES);
    let held_bytes = held_bytes + (parsers - 1) * PARSER_PARTS * part_bytes;
    room.cover(held_bytes)?;
    let (abandoned, _abandon) = (room.abandoned.clone(), room.abandoned.clone().drop_guard());
    let text_bytes_left = text_bytes_max(text.len_bytes());
    // The spool has a part of that pool, and the text may have another.
    let (reader_bytes_max, room) = (env.memory.limit(Pool::Query) / 4, Arc::new(Mutex::new(room)));
    let mut parters =
        Vec::from_iter(std::iter::repeat_n((sender, room), parsers).map(|(sender, room)| Parter {
            part: Part::default(),
            part_bytes,
            target: target.clone(),
            named_graph: None,
            graph_id: Id::DEFAULT_GRAPH,
            sender,
            room,
            held_bytes,
            reader_bytes_max,
            text_bytes_left,
        }));
    let (queue, queued) = sync_channel(2 * (parsers - 1));
    let parsing =
        Arc::new(Parsing { document, queued: Mutex::new(queued), has_failed: AtomicBool::new(false) });
    let (own_parsing, reader) = (parsing.clone(), parters.pop().expect("there is a parser"));
    let read = move || {
        let stored = UntilAbandoned { rest: BufReader::with_capacity(part_bytes, text), abandoned };
        let mut text = hexad_formats::decompress("", stored, WINDOW_BYTES_MAX)
            .map_err(|error| at_the_end(unreadable(error)))?
            .take(text_bytes_left);
        let outcome = own_parsing.read(&mut text, queue, reader);
        if text.limit() == 0 { Err((0, expands_too_much())) } else { outcome }
    };
    let helpers = parters.into_iter().map(|parter| {
        let parsing = parsing.clone();
        env.tasks.blocking_for_request(is_long, move || parsing.help(parter))
    });
    let parse = async {
        // Helpers wait for the reader, so it must have its thread first.
        let (read, helped) = futures::join!(env.tasks.blocking_for_request(is_long, read), join_all(helpers));
        let failures = [read].into_iter().chain(helped).filter_map(Result::err);
        failures.min_by_key(|&(lines, _)| lines).map_or(Ok(()), |(_, error)| Err(error))
    };
    let push = async {
        let mut is_empty = true;
        while let Some(part) = parts.recv().await {
            is_empty &= part.inserts.is_empty();
            step.push(part).await?;
        }
        Ok(is_empty)
    };
    let ((), is_empty) = futures::try_join!(parse, push)?;
    if is_empty {
        return Err(Error::Invalid("this long document has no triple; to empty a graph, send DELETE".into()));
    }
    spool.add(step).await?;
    spool.stage().await
}

/// An error, after the number of lines before its block.
type Failure = (u64, Error);

fn at_the_end(error: Error) -> Failure {
    (u64::MAX, error)
}

/// What the threads of one document share. Blocks are taken in order and parsed to their ends, so the first error is always found.
struct Parsing {
    document: Document,
    queued: Mutex<Receiver<Block>>,
    has_failed: AtomicBool,
}

impl Parsing {
    /// Parses what the helpers have no time for.
    fn read(&self, text: impl Read, queue: SyncSender<Block>, mut parter: Parter) -> Result<(), Failure> {
        if !self.document.is_line_based() {
            return self
                .document
                .read(text, &mut parter)
                .and_then(|()| parter.send_part())
                .map_err(at_the_end);
        }
        let mut blocks =
            self.document.blocks(text, parter.part_bytes / BLOCKS_PER_PART, false).map_err(at_the_end)?;
        while !self.has_failed.load(Relaxed)
            && let Some(block) = blocks.next(Vec::new(), |bytes| parter.reserve(bytes)).map_err(at_the_end)?
        {
            // The memory for a long line is reserved only until the next block is cut.
            let is_long = block.text.len() > parter.part_bytes / 2;
            let sent = if is_long { Err(TrySendError::Full(block)) } else { queue.try_send(block) };
            if let Err(TrySendError::Full(block) | TrySendError::Disconnected(block)) = sent {
                self.parse(&block, &mut parter)?;
            }
        }
        parter.send_part().map_err(at_the_end)
    }

    fn help(&self, mut parter: Parter) -> Result<(), Failure> {
        std::iter::from_fn(|| self.queued.lock().recv().ok())
            .try_for_each(|block| self.parse(&block, &mut parter))?;
        parter.send_part().map_err(at_the_end)
    }

    fn parse(&self, block: &Block, parter: &mut Parter) -> Result<(), Failure> {
        self.document.read_block(block, parter).map_err(|error| {
            self.has_failed.store(true, Relaxed);
            (block.lines_before, error)
        })
    }
}

/// Cuts a document's triples into parts.
struct Parter {
    part: Part,
    part_bytes: usize,
    target: Target,
    /// The graph that the part's last statement names, and the id in the part of the one that it goes to.
    named_graph: Option<Term>,
    graph_id: Id,
    sender: mpsc::Sender<Part>,
    room: Arc<Mutex<Room>>,
    held_bytes: usize,
    reader_bytes_max: usize,
    text_bytes_left: u64,
}

impl Parter {
    fn send_part(&mut self) -> Result<()> {
        self.sender.blocking_send(std::mem::take(&mut self.part)).map_err(|_| out_of_time())
    }
}

impl Sink for Parter {
    fn quad(&mut self, triple: [TermParts<'_>; 3], graph: Option<TermParts<'_>>) -> Result<()> {
        if self.part.inserts.is_empty() || graph != self.named_graph.as_ref().map(|it| it.as_ref().parts()) {
            self.graph_id = match self.target.graph(graph)? {
                GraphName::NamedNode(iri) => self.part.terms.id_of_parts(TermParts::Iri(iri.as_str())),
                GraphName::DefaultGraph => Id::DEFAULT_GRAPH,
            };
            self.named_graph = graph.map(Term::new);
        }
        let text_bytes: usize = triple.into_iter().chain(graph).map(TermParts::text_bytes).sum();
        self.text_bytes_left =
            self.text_bytes_left.checked_sub(text_bytes as u64).ok_or_else(expands_too_much)?;
        let [subject, predicate, object] = triple.map(|term| self.part.terms.id_of_parts(term));
        self.part.inserts.push(Quad { subject, predicate, object, graph: self.graph_id });
        if self.part.size_bytes() >= self.part_bytes { self.send_part() } else { Ok(()) }
    }

    fn reserve(&mut self, bytes: usize) -> Result<()> {
        if bytes > self.reader_bytes_max {
            return Err(Error::OverBudget(
                "reading the document takes more memory than this node has for it".into(),
            ));
        }
        self.room.lock().cover(self.held_bytes + bytes)
    }
}

pub fn text_bytes_max(stored_bytes: u64) -> u64 {
    stored_bytes * EXPANSION_MAX + EXPANDED_BYTES_ALLOWED
}

fn expands_too_much() -> Error {
    Error::OverBudget(format!(
        "the document expands to over {EXPANSION_MAX} times its size; use `hexad load` for it"
    ))
}

//! Documents whose triples do not fit in memory. They are parsed as they are read back, into a [large write](Spool).
//!
//! JSON-LD and RDF/XML are left out, since [`documents`](crate::documents) needs all of their text at hand.

use std::io::{BufReader, Read};
use std::sync::Arc;

use axum::http::{HeaderMap, header};
use hexad_formats::{BlankNodes, Document, Sink};
use hexad_model::{Error, Id, Quad, Result, TermParts};
use hexad_node::{Part, Spool, StagedWrite};
use hexad_runtime::Pool;
use oxrdf::NamedNode;
use oxrdfio::RdfFormat;
use spargebra::term::GraphName;
use tokio::sync::mpsc;

use crate::Server;
use crate::documents::{UntilAbandoned, WINDOW_BYTES_MAX, has_own_graphs, out_of_time, unreadable};
use crate::parameters::header_text;
use crate::room::Room;
use crate::spool::Contents;

/// A document's text, and the text of its triples, may each be so many times as long as it is stored, and a little more.
/// Real ones stay under a hundred. Others would keep a thread and the node's turn for as long as their timeout allows.
const EXPANSION_MAX: u64 = 1000;
const EXPANDED_BYTES_ALLOWED: u64 = 64 << 20;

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

/// Gets the document's triples ready to be committed to `graph`.
pub async fn stage(
    server: &Arc<Server>,
    LongDocument { format, text, held_bytes }: LongDocument,
    base: &NamedNode,
    graph: &GraphName,
    mut room: Room,
) -> Result<StagedWrite> {
    let (env, held_bytes) = (server.node.env(), held_bytes + WINDOW_BYTES_MAX);
    let mut spool = Spool::open(&server.node, room.deadline).await?;
    room.cover(held_bytes)?;
    let (mut step, (sender, mut parts)) = (spool.new_step(), mpsc::channel(1));
    let (abandoned, _abandon) = (room.abandoned.clone(), room.abandoned.clone().drop_guard());
    let text_bytes_left = text.len_bytes() * EXPANSION_MAX + EXPANDED_BYTES_ALLOWED;
    // The spool has a part of that pool, and the text may have another.
    let reader_bytes_max = env.memory.limit(Pool::Query) / 4;
    let (part, part_bytes, graph) = (Part::default(), step.part_bytes(), graph.clone());
    let mut parter = Parter {
        part,
        part_bytes,
        graph,
        graph_id: Id::DEFAULT_GRAPH,
        sender,
        room,
        held_bytes,
        reader_bytes_max,
        text_bytes_left,
    };
    let document = Document::new(format, Some(base.as_str()), BlankNodes::Fresh(env.random.u128()))?;
    let parse = move || {
        let stored = UntilAbandoned { rest: BufReader::with_capacity(part_bytes, text), abandoned };
        let mut text = hexad_formats::decompress("", stored, WINDOW_BYTES_MAX)
            .map_err(unreadable)?
            .take(text_bytes_left);
        let outcome = document.read(&mut text, &mut parter);
        if text.limit() == 0 { Err(expands_too_much()) } else { outcome }?;
        parter.send_part()
    };
    let push = async {
        let mut is_empty = true;
        while let Some(part) = parts.recv().await {
            is_empty &= part.inserts.is_empty();
            step.push(part).await?;
        }
        Ok(is_empty)
    };
    let ((), is_empty) = futures::try_join!(env.tasks.blocking(parse), push)?;
    if is_empty {
        return Err(Error::Invalid("this long document has no triple; to empty a graph, send DELETE".into()));
    }
    spool.add(step).await?;
    spool.stage().await
}

/// Cuts a document's triples into parts.
struct Parter {
    part: Part,
    part_bytes: usize,
    graph: GraphName,
    /// In the part.
    graph_id: Id,
    sender: mpsc::Sender<Part>,
    room: Room,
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
        if graph.is_some() {
            return Err(has_own_graphs());
        }
        if let (true, GraphName::NamedNode(iri)) = (self.part.inserts.is_empty(), &self.graph) {
            self.graph_id = self.part.terms.id_of_parts(TermParts::Iri(iri.as_str()));
        }
        let text_bytes: usize = triple.map(TermParts::text_bytes).iter().sum();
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
        self.room.cover(self.held_bytes + bytes)
    }
}

fn expands_too_much() -> Error {
    Error::OverBudget(format!(
        "the document expands to over {EXPANSION_MAX} times its size; use `hexad load` for it"
    ))
}

//! RDF documents that come by the Graph Store protocol or by `LOAD`, parsed within a [`Room`] of memory.
//! A bulk load uses the same reader, `hexad_formats`, but in its client.

use std::cell::Cell;
use std::collections::{HashMap, VecDeque};
use std::io::Read;

use axum::http::{HeaderMap, StatusCode, header};
use bytes::Bytes;
use hexad_formats::{BlankNodes, Document, RemoteContext, Sink, UnmappedKeys};
use hexad_model::{Error, GraphRights, TermParts};
use hexad_node::graph_name;
use oxrdf::NamedNode;
use oxrdfio::RdfFormat;
use spargebra::term::{GraphName, Quad};
use tokio::time::timeout_at;
use tokio_util::sync::CancellationToken;

use crate::parameters::{self, header_text};
use crate::room::Room;
use crate::{Problem, Server, outbound};

const MAY_BE_ERROR_PAGE: &str = "nothing in this XML is in RDF's namespace, so it may be an error page, and replaces no \
                                 graph; if it is data, put it in an rdf:RDF";
const MAY_BE_LOST_INPUT: &str = "the compressed document is empty; to empty a graph, send DELETE";
const HAS_OWN_GRAPHS: &str = "the document names graphs of its own; POST it to /store without a graph, and not as a form with other syntaxes";
const HAS_BLANK_GRAPH: &str =
    "a graph of the document has a blank node for its name; give it an IRI, or use `hexad load`";

/// What a parsed quad takes besides the text of its terms, and how many copies of that text are made.
const QUAD_BYTES: usize = 2 * size_of::<Quad>();
const TERM_COPIES: usize = 2;
/// The most that `zstd` and `xz` use with their default settings. `bzip2` uses less.
pub const WINDOW_BYTES_MAX: usize = 8 << 20;
const DECOMPRESS_STEP_BYTES: u64 = 256 << 10;
/// The slowest input, which is empty bzip2 streams, takes about 10 ms for this much.
const COMPRESSED_STEP_BYTES: usize = 4 << 10;
/// Half of a node's blocking threads. Flushes, commits and spools need the rest.
pub const THREADS_MAX: usize = 8;
/// Documents of this length are read too soon to wait for their turn behind long ones.
const SHORT_TEXT_BYTES: usize = 16 << 10;

/// A document as it came, which may be compressed.
pub struct Stored {
    pub format: RdfFormat,
    /// The charset that RDF/XML was sent with, which overrules the document's own declaration.
    pub charset: Option<String>,
    pub bytes: Bytes,
}

/// The one document of a plain body, or the several of a form.
pub async fn in_body(headers: &HeaderMap, body: Bytes) -> Result<Vec<Stored>, Problem> {
    let content_type = header_text(headers, header::CONTENT_TYPE).unwrap_or_default().to_ascii_lowercase();
    let media_type = content_type.split(';').next().unwrap_or_default().trim();
    let unsupported = |name: &str| {
        let detail = format!("{name:?} is not an RDF syntax that hexad reads; try text/turtle");
        Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, detail)
    };
    if media_type != "multipart/form-data" {
        let format = RdfFormat::from_media_type(media_type).ok_or_else(|| unsupported(media_type))?;
        refuse_linked_context(headers, format)?;
        return Ok(vec![Stored { format, charset: charset_of(headers, format)?, bytes: body }]);
    }
    let malformed = |error| Problem::bad_request(format!("the form is malformed: {error}"));
    let boundary = multer::parse_boundary(header_text(headers, header::CONTENT_TYPE).unwrap_or_default());
    let whole = futures::stream::iter([Ok::<_, std::convert::Infallible>(body)]);
    let mut form = multer::Multipart::new(whole, boundary.map_err(malformed)?);
    let mut documents = Vec::new();
    while let Some(field) = form.next_field().await.map_err(malformed)? {
        let media_type = field.content_type().map(ToString::to_string).unwrap_or_default();
        hexad_formats::refuse_by_name(field.file_name().unwrap_or_default())?;
        let by_name = field.file_name().and_then(hexad_formats::format_of_name);
        let format =
            by_name.or(RdfFormat::from_media_type(&media_type)).ok_or_else(|| unsupported(&media_type))?;
        let name = field.file_name().unwrap_or_default().to_owned();
        let charset = charset_of(field.headers(), format)?;
        refuse_transfer_encoding(field.headers())?;
        let bytes = field.bytes().await.map_err(malformed)?;
        refuse_if_cut_off(&name, &bytes)?;
        documents.push(Stored { format, charset, bytes });
        // The form is all in memory, so nothing else here would ever yield.
        tokio::task::consume_budget().await;
    }
    // This is what a browser sends when no file was chosen.
    if documents.iter().all(|document| document.bytes.is_empty()) {
        return Err(Problem::bad_request("the form holds no document"));
    }
    Ok(documents)
}

/// Plain JSON may get its context [from a header](https://www.w3.org/TR/json-ld11/#interpreting-json-as-json-ld). Read
/// without it, the document would lose the triples of the keys that it maps.
pub fn refuse_linked_context(headers: &HeaderMap, format: RdfFormat) -> Result<(), Problem> {
    let content_type = header_text(headers, header::CONTENT_TYPE).unwrap_or_default().to_ascii_lowercase();
    let is_plain_json = matches!(format, RdfFormat::JsonLd { .. }) && !content_type.contains("/ld+json");
    let mut links = headers.get_all(header::LINK).iter().map(|link| String::from_utf8_lossy(link.as_bytes()));
    if is_plain_json && links.any(|link| link.contains("http://www.w3.org/ns/json-ld#context")) {
        let detail =
            "hexad does not read JSON whose context is in a Link header; put it in the document's @context";
        return Err(Problem::bad_request(detail));
    }
    Ok(())
}

/// Forms [no longer use](https://www.rfc-editor.org/rfc/rfc7578#section-4.7) the encodings of mail. Text in
/// quoted-printable often parses all the same, but as other terms.
fn refuse_transfer_encoding(headers: &HeaderMap) -> Result<(), Problem> {
    let is_plain = |name: &str| ["7bit", "8bit", "binary"].iter().any(|it| it.eq_ignore_ascii_case(name));
    match header_text(headers, header::HeaderName::from_static("content-transfer-encoding")) {
        Some(name) if !is_plain(name) => {
            let detail = format!("a part of the form is encoded as {name}; send its bytes as they are");
            Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, detail))
        }
        _ => Ok(()),
    }
}

/// Only XML may be in another encoding than UTF-8.
fn charset_of(headers: &HeaderMap, format: RdfFormat) -> Result<Option<String>, Problem> {
    match charset_of_rdf_xml(headers).filter(|_| format == RdfFormat::RdfXml) {
        None => parameters::media_type(headers).map(|_| None),
        charset => Ok(charset),
    }
}

/// The charset in a `Content-Type` that stands for RDF/XML.
pub fn charset_of_rdf_xml(headers: &HeaderMap) -> Option<String> {
    let media_type = header_text(headers, header::CONTENT_TYPE)?.split(';').next()?.trim();
    declared_charset(headers).filter(|_| RdfFormat::from_media_type(media_type) == Some(RdfFormat::RdfXml))
}

pub fn declared_charset(headers: &HeaderMap) -> Option<String> {
    let parts = header_text(headers, header::CONTENT_TYPE)?.split(';').map(str::trim);
    let (_, charset) = parts
        .filter_map(|part| part.split_once('='))
        .find(|(name, _)| name.eq_ignore_ascii_case("charset"))?;
    Some(charset.trim_matches('"').to_owned())
}

/// A compressed file that has lost all its bytes can be told from an empty document only by its name.
pub fn refuse_if_cut_off(name: &str, stored: &[u8]) -> Result<(), Error> {
    match stored {
        [] => hexad_formats::decompress(name, stored, WINDOW_BYTES_MAX).map(drop).map_err(unreadable),
        _ => Ok(()),
    }
}

/// Where the statements of a document go.
#[derive(Clone)]
pub enum Target {
    /// A document that names a graph is refused.
    Graph(GraphName),
    /// To the graphs that they name, or the default one, if a client with these rights may write those.
    Dataset(GraphRights),
    /// Nothing is stored. Only a client that could `LOAD` a context anyway may have the node fetch one.
    Shapes { may_fetch_contexts: bool },
}

impl Target {
    /// The graph for a statement that is in the `named` one.
    pub fn graph(&self, named: Option<TermParts<'_>>) -> Result<GraphName, Error> {
        let (rights, graph) = match (self, named) {
            (Self::Graph(graph), None) => return Ok(graph.clone()),
            (Self::Graph(_), Some(_)) => return Err(Error::Invalid(HAS_OWN_GRAPHS.into())),
            (Self::Shapes { .. }, None) => return Ok(GraphName::DefaultGraph),
            (Self::Shapes { .. }, Some(_)) => {
                return Err(Error::Invalid("the shapes must be triples, and not in a named graph".into()));
            }
            (Self::Dataset(rights), None) => (rights, GraphName::DefaultGraph),
            (Self::Dataset(rights), Some(TermParts::Iri(iri))) => {
                let iri = NamedNode::new_unchecked(iri);
                hexad_sparql::check_graph_name(&iri)?;
                (rights, iri.into())
            }
            (Self::Dataset(_), Some(_)) => return Err(Error::Invalid(HAS_BLANK_GRAPH.into())),
        };
        rights.require_write(graph_name(&graph)).map(|()| graph)
    }
}

/// The triples of some documents.
pub struct Parsed {
    pub quads: Vec<Quad>,
    /// The memory that they take.
    pub size_bytes: usize,
    /// Covers that, and what it took to read them.
    pub room: Room,
    /// Why a document would have been refused if it replaced a graph.
    pub doubt: Option<&'static str>,
    /// Whether any one of the documents has no triple.
    pub has_empty: bool,
    pub unmapped_keys: UnmappedKeys,
}

/// The triples of `documents`, put in the `target`.
///
/// Even a short document can take long, so this runs on another thread. It stops at the deadline, or when the
/// client hangs up.
///
/// That thread never waits for the network. If a JSON-LD document names a context that has not been fetched, the
/// reading ends, and that document is read again once the context is here.
pub async fn parse(
    server: &Server,
    documents: Vec<Stored>,
    base: NamedNode,
    target: Target,
    replaces_graph: bool,
    room: Room,
) -> Result<Parsed, Problem> {
    let env = server.node.env();
    let (deadline, abandon) = (room.deadline, room.abandoned.clone().drop_guard());
    let held_bytes = documents.iter().map(|document| document.bytes.len()).sum();
    let is_short =
        held_bytes <= SHORT_TEXT_BYTES && !documents.iter().any(|it| hexad_formats::is_compressed(&it.bytes));
    let mut collector = Collector {
        unread: documents.into(),
        base,
        random: env.random.u128(),
        quads: Vec::new(),
        target,
        replaces_graph,
        doubt: Cell::new(None),
        has_empty: false,
        unmapped_keys: UnmappedKeys::default(),
        room,
        held_bytes,
        reader_bytes: 0,
        contexts: HashMap::new(),
        missing_context: None,
    };
    let reading = async {
        loop {
            let turn = match is_short && collector.contexts.is_empty() {
                true => None,
                false => server.document_threads.clone().acquire_owned().await.ok(),
            };
            let work = move || {
                let _turn = turn;
                collector.read_on().map(|()| collector)
            };
            collector = env.tasks.blocking(work).await?;
            let Some(url) = collector.missing_context.take() else {
                return Ok(Parsed {
                    quads: collector.quads,
                    size_bytes: collector.held_bytes,
                    room: collector.room,
                    doubt: collector.doubt.get(),
                    has_empty: collector.has_empty,
                    unmapped_keys: collector.unmapped_keys,
                });
            };
            if let Target::Shapes { may_fetch_contexts: false } = collector.target {
                let why = "only the write role may have a node fetch a @context; put it in the document";
                return Err(Error::Forbidden(why.into()).into());
            }
            let places = &server.settings.load_from;
            let fetch = outbound::fetch_context(places, &url, collector.room.another());
            let context = collector.room.wait_for_server(fetch).await?;
            collector.held_bytes += url.len() + context.url.len() + context.text.capacity();
            collector.contexts.insert(url, context);
            collector.reserve(0)?;
        }
    };
    let parsed = timeout_at(deadline, reading).await.map_err(|_| out_of_time())?;
    abandon.disarm();
    parsed
}

/// Gathers the quads of documents, and keeps their memory and the reader's within a room.
struct Collector {
    unread: VecDeque<Stored>,
    base: NamedNode,
    /// Keeps the blank nodes of these documents apart from all others.
    random: u128,
    quads: Vec<Quad>,
    target: Target,
    replaces_graph: bool,
    doubt: Cell<Option<&'static str>>,
    has_empty: bool,
    unmapped_keys: UnmappedKeys,
    room: Room,
    /// The documents, their contexts, and the quads so far.
    held_bytes: usize,
    reader_bytes: usize,
    /// The JSON-LD contexts that have been fetched, and the one for which the reading has ended.
    contexts: HashMap<String, RemoteContext>,
    missing_context: Option<String>,
}

impl Collector {
    /// Reads the documents to their end, or up to the first that needs a context which is missing.
    fn read_on(&mut self) -> Result<(), Error> {
        while let Some(Stored { format, charset, bytes }) = self.unread.pop_front() {
            let mut text = self.text_of(bytes)?;
            if let Some(charset) = &charset {
                text = self.decoded(&text, charset)?;
            }
            let (quad_count, held_bytes) = (self.quads.len(), self.held_bytes);
            let blank_nodes = BlankNodes::Fresh(self.random.wrapping_add(self.unread.len() as u128));
            let outcome = Document::new(format, Some(self.base.as_str()), blank_nodes)?.read(&text[..], self);
            if self.missing_context.is_some() {
                self.quads.truncate(quad_count);
                self.held_bytes = held_bytes;
                self.unread.push_front(Stored { format, charset: None, bytes: text });
                return Ok(());
            }
            outcome?;
            self.has_empty |= self.quads.len() == quad_count;
            // Nothing here stands for `--allow-empty`, and a `PUT` of the wrong JSON would empty the graph.
            let has_keys = || matches!(format, RdfFormat::JsonLd { .. }) && text.contains(&b'"');
            if self.quads.len() == quad_count && matches!(self.target, Target::Graph(_)) && has_keys() {
                return Err(Error::Invalid(
                    "this JSON gives no triple; to empty a graph, send DELETE".into(),
                ));
            }
        }
        Ok(())
    }

    fn decoded(&mut self, xml: &[u8], charset: &str) -> Result<Bytes, Error> {
        // The text in UTF-8 may be three times as long, and is then copied.
        let copies = if charset.eq_ignore_ascii_case("utf-8") { 1 } else { 6 };
        self.reserve(copies * xml.len())?;
        let text = hexad_formats::in_declared_charset(xml, charset)?;
        self.held_bytes += text.len();
        Ok(text.into())
    }

    /// Decompresses a document whole, so that the room bounds its length as it does that of a plain one.
    fn text_of(&mut self, stored: Bytes) -> Result<Bytes, Error> {
        if !hexad_formats::is_compressed(&stored) {
            return Ok(stored);
        }
        self.reserve(WINDOW_BYTES_MAX)?;
        let stored = UntilAbandoned { rest: &stored[..], abandoned: self.room.abandoned.clone() };
        let mut reader = hexad_formats::decompress("", stored, WINDOW_BYTES_MAX).map_err(unreadable)?;
        let mut text = Vec::new();
        while reader.by_ref().take(DECOMPRESS_STEP_BYTES).read_to_end(&mut text).map_err(unreadable)? > 0 {
            // Twice, because the vector grows by doubling.
            self.reserve(WINDOW_BYTES_MAX + 2 * text.len())?;
        }
        // A compressor gives this when the program before it in a pipe has failed.
        if text.is_empty() {
            if self.replaces_graph {
                return Err(Error::Invalid(MAY_BE_LOST_INPUT.into()));
            }
            self.doubt.set(Some(MAY_BE_LOST_INPUT));
        }
        self.held_bytes += text.len();
        Ok(text.into())
    }
}

impl Sink for Collector {
    fn quad(&mut self, triple: [TermParts<'_>; 3], graph: Option<TermParts<'_>>) -> Result<(), Error> {
        let graph_name = self.target.graph(graph)?;
        let graph_bytes = if let GraphName::NamedNode(iri) = &graph_name { iri.as_str().len() } else { 0 };
        let text_bytes: usize = triple.map(TermParts::text_bytes).iter().sum();
        self.held_bytes += QUAD_BYTES + graph_bytes + TERM_COPIES * text_bytes;
        self.room.cover(self.held_bytes.saturating_add(self.reader_bytes))?;
        let [subject, predicate, object] = triple.map(|term| term.to_rdf().into_owned());
        let oxrdf::Triple { subject, predicate, object } =
            oxrdf::Triple::from_terms(subject, predicate, object)
                .map_err(|error| Error::Internal(error.to_string()))?;
        self.quads.push(Quad { subject, predicate, object, graph_name });
        Ok(())
    }

    fn reserve(&mut self, bytes: usize) -> Result<(), Error> {
        if self.room.abandoned.is_cancelled() {
            return Err(out_of_time());
        }
        self.reader_bytes = bytes;
        self.room.cover(self.held_bytes.saturating_add(bytes))
    }

    fn replaces_graph(&self) -> bool {
        // The reader asks only about such XML.
        self.doubt.set(Some(MAY_BE_ERROR_PAGE));
        self.replaces_graph
    }

    fn note_unmapped_key(&mut self, key: &str) {
        self.unmapped_keys.note(key);
    }

    fn fetch_context(&mut self, url: &str) -> Result<RemoteContext, Error> {
        self.contexts.get(url).cloned().ok_or_else(|| {
            self.missing_context = Some(url.to_owned());
            Error::Internal(format!("the context {url} has not been fetched yet"))
        })
    }
}

/// Compressed bytes, which stop coming when their request has ended. Any amount of them may give no text at all.
pub struct UntilAbandoned<R> {
    pub rest: R,
    pub abandoned: CancellationToken,
}

impl<R: Read> Read for UntilAbandoned<R> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        if self.abandoned.is_cancelled() {
            return Err(std::io::Error::other(out_of_time()));
        }
        let length = buffer.len().min(COMPRESSED_STEP_BYTES);
        self.rest.read(&mut buffer[..length])
    }
}

pub fn unreadable(error: std::io::Error) -> Error {
    Error::Invalid(format!("the document cannot be read: {error}"))
}

pub fn out_of_time() -> Error {
    Error::Timeout("while the document was parsed; nothing changed".into())
}

//! RDF documents that come by the Graph Store protocol or by `LOAD`, parsed within a [`Room`] of memory.
//! A bulk load uses the same reader, `hexad_formats`, but in its client.

use std::io::Read;

use axum::http::{HeaderMap, StatusCode, header};
use bytes::Bytes;
use hexad_formats::{BlankNodes, Document, RemoteContext, Sink};
use hexad_model::{Error, TermParts};
use oxrdf::NamedNode;
use oxrdfio::RdfFormat;
use spargebra::term::{GraphName, Quad};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout_at;

use crate::parameters::{self, header_text};
use crate::room::Room;
use crate::{Problem, Server, outbound};

/// What a parsed quad takes besides the text of its terms, and how many copies of that text are made.
const QUAD_BYTES: usize = 2 * size_of::<Quad>();
const TERM_COPIES: usize = 2;
/// The most that `zstd` and `xz` use with their default settings. `bzip2` uses less.
const WINDOW_BYTES_MAX: usize = 8 << 20;
const DECOMPRESS_STEP_BYTES: u64 = 256 << 10;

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
    let mut parts = header_text(headers, header::CONTENT_TYPE)?.split(';').map(str::trim);
    (RdfFormat::from_media_type(parts.next()?)? == RdfFormat::RdfXml).then_some(())?;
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

/// The triples of some documents.
pub struct Parsed {
    pub quads: Vec<Quad>,
    /// The memory that they take.
    pub size_bytes: usize,
    /// Covers that, and what it took to read them.
    pub room: Room,
}

/// The triples of `documents`, put in `graph`.
///
/// Even a short document can take long, so this runs on another thread. It stops at the deadline, or when the
/// client hangs up.
pub async fn parse(
    server: &Server,
    documents: Vec<Stored>,
    base: NamedNode,
    graph: GraphName,
    room: Room,
) -> Result<Parsed, Problem> {
    let env = server.node.env();
    let (deadline, abandon) = (room.deadline, room.abandoned.clone().drop_guard());
    let held_bytes = documents.iter().map(|document| document.bytes.len()).sum();
    let (context_requests, mut wanted_contexts) = mpsc::channel(1);
    let mut collector =
        Collector { quads: Vec::new(), graph, room, held_bytes, reader_bytes: 0, context_requests };
    let random = env.random.u128();
    let work = move || {
        for (number, Stored { format, charset, bytes }) in (0..).zip(documents) {
            let blank_nodes = BlankNodes::Fresh(random.wrapping_add(number));
            let mut text = collector.text_of(bytes)?;
            if let Some(charset) = charset {
                text = collector.decoded(&text, &charset)?;
            }
            Document::new(format, Some(base.as_str()), blank_nodes)?.read(&text[..], &mut collector)?;
        }
        Ok(Parsed { quads: collector.quads, size_bytes: collector.held_bytes, room: collector.room })
    };
    // The reader's thread waits while a context is fetched here. If that fails, the reading is abandoned.
    let fetch_contexts = async {
        while let Some(ContextRequest { url, room, reply }) = wanted_contexts.recv().await {
            let _ = reply.send(outbound::fetch_context(&server.settings.load_from, &url, room).await?);
        }
        std::future::pending().await
    };
    let reading = async {
        tokio::select! {
            biased;
            failed = fetch_contexts => failed,
            parsed = env.tasks.blocking(work) => parsed,
        }
    };
    let parsed = timeout_at(deadline, reading).await.map_err(|_| out_of_time())?;
    abandon.disarm();
    parsed
}

/// Gathers quads, and keeps their memory and the reader's within a room.
struct Collector {
    quads: Vec<Quad>,
    graph: GraphName,
    room: Room,
    /// The documents, and the quads so far.
    held_bytes: usize,
    reader_bytes: usize,
    context_requests: mpsc::Sender<ContextRequest>,
}

/// Asks for the context of a JSON-LD document.
struct ContextRequest {
    url: String,
    /// For its bytes while they come.
    room: Room,
    reply: oneshot::Sender<RemoteContext>,
}

impl Collector {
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
        let mut reader = hexad_formats::decompress("", &stored[..], WINDOW_BYTES_MAX).map_err(unreadable)?;
        let mut text = Vec::new();
        while reader.by_ref().take(DECOMPRESS_STEP_BYTES).read_to_end(&mut text).map_err(unreadable)? > 0 {
            // Twice, because the vector grows by doubling.
            self.reserve(WINDOW_BYTES_MAX + 2 * text.len())?;
        }
        self.held_bytes += text.len();
        Ok(text.into())
    }
}

impl Sink for Collector {
    fn quad(&mut self, triple: [TermParts<'_>; 3], graph: Option<TermParts<'_>>) -> Result<(), Error> {
        if graph.is_some() {
            return Err(Error::Invalid(
                "the document names graphs of its own; use `hexad load` for it".into(),
            ));
        }
        let graph_bytes = if let GraphName::NamedNode(iri) = &self.graph { iri.as_str().len() } else { 0 };
        let text_bytes: usize = triple.map(TermParts::text_bytes).iter().sum();
        self.held_bytes += QUAD_BYTES + graph_bytes + TERM_COPIES * text_bytes;
        self.room.cover(self.held_bytes.saturating_add(self.reader_bytes))?;
        let [subject, predicate, object] = triple.map(|term| term.to_rdf().into_owned());
        let oxrdf::Triple { subject, predicate, object } =
            oxrdf::Triple::from_terms(subject, predicate, object)
                .map_err(|error| Error::Internal(error.to_string()))?;
        self.quads.push(Quad { subject, predicate, object, graph_name: self.graph.clone() });
        Ok(())
    }

    fn reserve(&mut self, bytes: usize) -> Result<(), Error> {
        if self.room.abandoned.is_cancelled() {
            return Err(out_of_time());
        }
        self.reader_bytes = bytes;
        self.room.cover(self.held_bytes.saturating_add(bytes))
    }

    fn fetch_context(&mut self, url: &str) -> Result<RemoteContext, Error> {
        let (reply, context) = oneshot::channel();
        let request = ContextRequest { url: url.to_owned(), room: self.room.another(), reply };
        self.context_requests.blocking_send(request).map_err(|_| out_of_time())?;
        context.blocking_recv().map_err(|_| out_of_time())
    }
}

fn unreadable(error: std::io::Error) -> Error {
    Error::Invalid(format!("the document cannot be read: {error}"))
}

fn out_of_time() -> Error {
    Error::Timeout("while the document was parsed; nothing changed".into())
}

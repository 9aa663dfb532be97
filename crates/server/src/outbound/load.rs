//! [`LOAD`](https://www.w3.org/TR/sparql11-update/#load). Documents are read before the update runs, and each
//! `LOAD` becomes the `INSERT DATA` of its triples.

use std::path::PathBuf;
use std::time::Duration;

use axum::http::{StatusCode, Version, header};
use hexad_formats::{CONTEXT_MEDIA_TYPES, FileVersion, RemoteContext, UnmappedKeys, alternate_context};
use hexad_model::{Error, iri_of_url};
use hexad_sparql::{Operation, Transfer, Update};
use oxrdfio::RdfFormat;
use reqwest::{Response, Url, redirect};
use spargebra::term::{GraphName, NamedNode};
use tokio::io::AsyncReadExt;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::service::is_marked_as_partial;
use super::{Places, cause_of, codings_of, refusal_of};
use crate::documents::{Parsed, Stored};
use crate::parameters::header_text;
use crate::room::Room;
use crate::{Problem, Server, documents};

const REDIRECTS_MAX: usize = 5;
/// A document keeps its memory while it waits for a context, so it may not wait for as long as a request may run.
const CONTEXT_TIME_MAX: Duration = Duration::from_secs(20);
/// A file that replaces a graph must have been left alone for this long, or its writer may only be between two writes.
const SETTLING_TIME: Duration = Duration::from_secs(1);
const READ_BYTES: usize = 64 << 10;
const FILE_CODINGS: [&str; 6] = ["gzip", "x-gzip", "zstd", "bzip2", "x-bzip2", "xz"];
const ACCEPT: &str =
    "application/n-triples, text/turtle, application/rdf+xml;q=0.8, application/ld+json;q=0.7";

/// Gives the memory that holds the documents' triples, and the keys that they lost.
pub async fn load_documents(
    server: &Server,
    client: &str,
    update: &mut Update,
    deadline: Instant,
) -> Result<(Room, UnmappedKeys), Problem> {
    let mut all_unmapped = UnmappedKeys::default();
    // One room for them all. Each room may grow a little without asking, so one for each would have no bound.
    let (mut loaded_room, mut loaded_bytes) = (server.rooms.empty(client, deadline), 0);
    // As in `CLEAR GRAPH <g>; LOAD <release> INTO GRAPH <g>`.
    let replaces_graph = update.operations.iter().any(may_remove_triples);
    for operation in &mut update.operations {
        let Operation::Load { silent, source, destination } = operation else { continue };
        let room = server.rooms.empty(client, deadline);
        let loaded = timeout_at(deadline, quads_of(server, source, destination, replaces_graph, room)).await;
        let loaded = match loaded {
            Ok(loaded) => loaded,
            // The document may be sound. To go on without it would commit the other operations, after the deadline.
            Err(_) if *silent => {
                return Err(Error::Timeout(format!("while {source} was loaded; nothing changed")).into());
            }
            Err(_) => Err(cannot_load(source, "it came too slowly")),
        };
        let data = match loaded {
            Ok(Parsed { quads, size_bytes, room, unmapped_keys, .. }) => {
                unmapped_keys.iter().for_each(|key| _ = all_unmapped.note(key));
                drop(room);
                loaded_bytes += size_bytes;
                loaded_room.cover(loaded_bytes)?;
                quads
            }
            // `SILENT` excuses a bad document, but not our own lack of memory.
            Err(problem)
                if *silent && matches!(problem.status, StatusCode::BAD_REQUEST | StatusCode::FORBIDDEN) =>
            {
                // It stays a `LOAD`, so that the update counts its source as missing.
                continue;
            }
            Err(problem) => return Err(problem),
        };
        *operation = Operation::InsertData { data };
        update.has_document = true;
    }
    Ok((loaded_room, all_unmapped))
}

fn may_remove_triples(operation: &Operation) -> bool {
    match operation {
        Operation::Clear { .. } | Operation::Drop { .. } | Operation::DeleteData { .. } => true,
        Operation::DeleteInsert { delete, .. } => !delete.is_empty(),
        Operation::Transfer { kind, from, to, .. } => *kind != Transfer::Add && from != to,
        Operation::Load { .. } | Operation::InsertData { .. } | Operation::Create { .. } => false,
    }
}

async fn quads_of(
    server: &Server,
    source: &NamedNode,
    graph: &GraphName,
    replaces_graph: bool,
    room: Room,
) -> Result<Parsed, Problem> {
    let places = &server.settings.load_from;
    let url = places.admit(source.as_str()).ok_or_else(|| forbidden(source))?;
    let waiting_room = room.another();
    let mut document = Document { replaces_graph, ..Document::new(source, room) };
    let declared = waiting_room.wait_for_server(document.fetch(&url, ACCEPT, places)).await?;
    let Document { moved_to, charset, bytes, room, is_end_marked, .. } = document;
    let unreadable = |error| cannot_load(source, error);
    if declared.is_none() {
        hexad_formats::refuse_by_name(url.path()).map_err(unreadable)?;
    }
    let format = declared
        .or_else(|| moved_to.iter().chain([&url]).find_map(|url| hexad_formats::format_of_name(url.path())));
    let format =
        format.ok_or_else(|| cannot_load(source, "neither its name nor its type tells its syntax"))?;

    if !is_end_marked && !marks_its_own_end(format, &bytes) {
        let reason = "its server sent neither a length nor chunks, so it may have been cut off; download it, check \
                      it, and load the file";
        return Err(cannot_load(source, reason));
    }
    moved_to.iter().chain([&url]).try_for_each(|url| documents::refuse_if_cut_off(url.path(), &bytes))?;
    // After a redirect, the base is [the last URL](https://www.rfc-editor.org/rfc/rfc3986#section-5.1.3).
    let base =
        moved_to.map_or_else(|| Ok(source.clone()), |url| iri_of_url(url.as_str()).map(NamedNode::from));
    let base =
        base.map_err(|error| cannot_load(source, format_args!("its new URL is not an IRI: {error}")))?;
    let documents = vec![Stored { format, charset, bytes: bytes.into() }];
    let target = documents::Target::Graph(graph.clone());
    let parsed = documents::parse(server, documents, base, target, replaces_graph, room).await?;
    // This is what a failed download or export leaves, and nothing here stands for `--allow-empty`.
    if replaces_graph && parsed.quads.is_empty() {
        return Err(cannot_load(
            source,
            "it is empty, and the update may remove triples; leave the LOAD out",
        ));
    }
    Ok(parsed)
}

/// Gets the context of a JSON-LD document, if it is in one of the `places`.
pub async fn fetch_context(places: &Places, iri: &str, room: Room) -> Result<RemoteContext, Problem> {
    let source = NamedNode::new_unchecked(iri);
    let fetched = timeout(CONTEXT_TIME_MAX, context_at(places, &source, room)).await;
    fetched.unwrap_or_else(|_| Err(cannot_load(&source, "it came too slowly")))
}

async fn context_at(places: &Places, source: &NamedNode, room: Room) -> Result<RemoteContext, Problem> {
    let mut url = places.admit(source.as_str()).ok_or_else(|| forbidden(source))?;
    let mut document = Document::new(source, room);
    document.fetch(&url, CONTEXT_MEDIA_TYPES, places).await?;
    if let Some(alternate) = document.alternate.take() {
        if alternate.scheme() == "file" || !places.contain(&alternate) {
            return Err(forbidden(&NamedNode::new_unchecked(alternate)));
        }
        url = alternate;
        document.bytes.clear();
        document.fetch(&url, CONTEXT_MEDIA_TYPES, places).await?;
    }
    Ok(RemoteContext { url: document.moved_to.unwrap_or(url).into(), text: document.bytes })
}

struct Document<'a> {
    source: &'a NamedNode,
    /// Where redirects have led, if there were any.
    moved_to: Option<Url>,
    /// Where its server says that it can be had as JSON-LD.
    alternate: Option<Url>,
    charset: Option<String>,
    bytes: Vec<u8>,
    /// False if it ended only with its connection, as it also does when its server dies.
    is_end_marked: bool,
    replaces_graph: bool,
    room: Room,
}

impl<'a> Document<'a> {
    fn new(source: &'a NamedNode, room: Room) -> Self {
        Self {
            source,
            moved_to: None,
            alternate: None,
            charset: None,
            bytes: Vec::new(),
            is_end_marked: true,
            replaces_graph: false,
            room,
        }
    }

    /// `url` has been admitted. Gives the syntax that its server declared, if any.
    async fn fetch(
        &mut self,
        url: &Url,
        accept: &str,
        places: &Places,
    ) -> Result<Option<RdfFormat>, Problem> {
        match url.to_file_path().ok().filter(|_| url.scheme() == "file") {
            Some(path) => self.read_file(path, places).await.map(|()| None),
            None => self.download(url.clone(), accept, places).await,
        }
    }

    async fn read_file(&mut self, path: PathBuf, places: &Places) -> Result<(), Problem> {
        let failed = |error| cannot_load(self.source, error);
        // A symbolic link must not lead out of the allowed folders.
        let path = tokio::fs::canonicalize(path).await.map_err(failed)?;
        if !places.folders().any(|folder| path.starts_with(folder)) || !path.is_file() {
            return Err(forbidden(self.source));
        }
        let (mut file, mut chunk) = (tokio::fs::File::open(path).await.map_err(failed)?, vec![0; READ_BYTES]);
        let opened = file.metadata().await.map_err(failed)?;
        while let read @ 1.. = file.read(&mut chunk).await.map_err(failed)? {
            self.append(&chunk[..read])?;
        }
        let mut has_changed =
            FileVersion::of(&file.metadata().await.map_err(failed)?) != FileVersion::of(&opened);
        if self.replaces_graph && !has_changed {
            // A time in the future is that of another machine's clock, so the last write may have been just now.
            let age = opened.modified().ok().and_then(|time| time.elapsed().ok()).unwrap_or_default();
            sleep(SETTLING_TIME.saturating_sub(age)).await;
            // It has been read, so by now it may have been renamed or removed.
            let now = file.metadata().await.map_err(failed)?;
            has_changed = (now.len(), now.modified().ok()) != (opened.len(), opened.modified().ok());
        }
        if has_changed {
            return Err(cannot_load(self.source, "it changed while it was read"));
        }
        Ok(())
    }

    /// Gives the syntax that the server declared. Plain text is what servers say when they do not know.
    async fn download(
        &mut self,
        mut url: Url,
        accept: &str,
        places: &Places,
    ) -> Result<Option<RdfFormat>, Problem> {
        let failed = |error| cannot_load(self.source, cause_of(&error));
        url.set_fragment(None);
        let allowed = places.clone();
        let redirects = redirect::Policy::custom(move |attempt| {
            if attempt.previous().len() <= REDIRECTS_MAX && allowed.contain(attempt.url()) {
                attempt.follow()
            } else {
                attempt.error("it redirects too often, or to a place that is not allowed")
            }
        });
        // A redirect takes a new connection, since the server may be closing the last one.
        let client = places.client(redirects).pool_max_idle_per_host(0).build().map_err(failed)?;
        let response = client.get(url.clone()).header(header::ACCEPT, accept).send().await;
        let mut response = response.map_err(failed)?;
        // Any other success, such as 206 or 202, does not carry the whole document.
        if response.status() != StatusCode::OK {
            return Err(cannot_load(
                self.source,
                format!("its server answered {}", refusal_of(response).await),
            ));
        }
        // A compressed file is often served as a coding, and a document is unpacked by its first bytes anyway.
        let codings = codings_of(&response);
        let is_unpacked =
            matches!(&codings[..], [one] if accept == ACCEPT && FILE_CODINGS.contains(&one.as_str()));
        if !codings.is_empty() && !is_unpacked {
            let (source, codings) = (self.source, codings.join(", "));
            // `SILENT` does not hide this status, since the document may be sound.
            return Err(Problem::new(
                StatusCode::UNSUPPORTED_MEDIA_TYPE,
                format!(
                    "cannot load {source}: it has the content coding {codings:.40}, which was not asked for"
                ),
            ));
        }
        self.moved_to = Some(response.url().clone()).filter(|last| *last != url);
        self.is_end_marked = is_end_marked(&response);
        while let Some(chunk) = response.chunk().await.map_err(failed)? {
            self.append(&chunk)?;
        }
        // A cache that is at fault may give a part of the document with this status.
        let range = header_text(response.headers(), header::CONTENT_RANGE);
        let is_whole =
            |(_, whole_bytes): (_, &str)| whole_bytes.parse().is_ok_and(|it: usize| it <= self.bytes.len());
        if !range.and_then(|range| range.rsplit_once('/')).is_none_or(is_whole)
            || is_marked_as_partial(response.headers())
        {
            return Err(cannot_load(self.source, "its server sent only a part of it"));
        }
        if self.bytes.is_empty() && !codings.is_empty() {
            return Err(cannot_load(self.source, "its compressed body is empty"));
        }
        self.charset = documents::charset_of_rdf_xml(response.headers());
        // Without its parameters, since the library does not know a type that has another charset than UTF-8.
        let content_type = header_text(response.headers(), header::CONTENT_TYPE);
        let links = response.headers().get_all(header::LINK).iter().filter_map(|link| link.to_str().ok());
        self.alternate = alternate_context(response.url(), content_type.unwrap_or_default(), links);
        let media_type = content_type.and_then(|text| text.split(';').next()).map(str::to_ascii_lowercase);
        let declared = media_type.as_deref().filter(|name| !name.starts_with("text/plain"));
        let declared = declared.and_then(RdfFormat::from_media_type);
        // A context's own link is of no account.
        if let Some(format) = declared.filter(|_| accept == ACCEPT) {
            documents::refuse_linked_context(response.headers(), format)?;
        }
        Ok(declared)
    }

    fn append(&mut self, chunk: &[u8]) -> Result<(), Problem> {
        self.room.cover(2 * (self.bytes.len() + chunk.len()))?;
        self.bytes.extend_from_slice(chunk);
        Ok(())
    }
}

/// Whether [HTTP tells](https://www.rfc-editor.org/rfc/rfc9112#section-6.3) the end of this unread body from a broken
/// connection.
fn is_end_marked(response: &Response) -> bool {
    let last_line = response.headers().get_all(header::TRANSFER_ENCODING).iter().next_back();
    let codings = last_line.and_then(|line| line.to_str().ok()).unwrap_or_default();
    let is_chunked =
        codings.rsplit(',').next().is_some_and(|last| last.trim().eq_ignore_ascii_case("chunked"));
    is_chunked || response.content_length().is_some() || response.version() >= Version::HTTP_2
}

/// Whether reading the document fails if its end is missing. In the other syntaxes, all that comes before a cut
/// between two statements is a valid document. Compression does not help: a file may have any number of members.
fn marks_its_own_end(format: RdfFormat, stored: &[u8]) -> bool {
    matches!(format, RdfFormat::RdfXml | RdfFormat::JsonLd { .. }) && !stored.is_empty()
}

fn forbidden(source: &NamedNode) -> Problem {
    Problem::new(StatusCode::FORBIDDEN, format!("{source} is not in a place that `http.load_from` allows"))
}

fn cannot_load(source: &NamedNode, reason: impl std::fmt::Display) -> Problem {
    Problem::bad_request(format!("cannot load {source}: {reason}"))
}

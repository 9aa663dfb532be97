//! RDF documents that come by the Graph Store protocol or by `LOAD`, parsed within a [`Room`] of memory.
//! Those of a bulk load never come here: its client parses them.

mod expansion;

use axum::http::{HeaderMap, StatusCode, header};
use bytes::Bytes;
use hexad_model::Error;
use hexad_sparql::text_bytes;
use oxrdf::NamedNode;
use oxrdfio::{RdfFormat, RdfParser, RdfSyntaxError};
use spargebra::term::{GraphName, Quad};

use crate::Problem;
use crate::parameters::{self, header_text};
use crate::room::Room;

/// What a parsed quad takes besides the text of its terms, and how many copies of that text are made.
const QUAD_BYTES: usize = 2 * size_of::<Quad>();
const TERM_COPIES: usize = 2;

/// The one document of a plain body, or the several of a form.
pub async fn in_body(headers: &HeaderMap, body: Bytes) -> Result<Vec<(RdfFormat, Bytes)>, Problem> {
    let media_type = parameters::media_type(headers)?;
    let unsupported = |name: &str| {
        let detail = format!("{name:?} is not an RDF syntax that hexad reads; try text/turtle");
        Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, detail)
    };
    if media_type != "multipart/form-data" {
        return Ok(vec![(
            RdfFormat::from_media_type(&media_type).ok_or_else(|| unsupported(&media_type))?,
            body,
        )]);
    }
    let malformed = |error| Problem::bad_request(format!("the form is malformed: {error}"));
    let boundary = multer::parse_boundary(header_text(headers, header::CONTENT_TYPE).unwrap_or_default());
    let whole = futures::stream::iter([Ok::<_, std::convert::Infallible>(body)]);
    let mut form = multer::Multipart::new(whole, boundary.map_err(malformed)?);
    let mut documents = Vec::new();
    while let Some(field) = form.next_field().await.map_err(malformed)? {
        let media_type = field.content_type().map(ToString::to_string).unwrap_or_default();
        let by_name = field.file_name().and_then(|name| RdfFormat::from_extension(name.rsplit_once('.')?.1));
        let format =
            by_name.or(RdfFormat::from_media_type(&media_type)).ok_or_else(|| unsupported(&media_type))?;
        documents.push((format, field.bytes().await.map_err(malformed)?));
    }
    // This is what a browser sends when no file was chosen.
    if documents.iter().all(|(_, document)| document.is_empty()) {
        return Err(Problem::bad_request("the form holds no document"));
    }
    Ok(documents)
}

pub fn parse(
    documents: &[(RdfFormat, Bytes)],
    base: &NamedNode,
    graph: &GraphName,
    room: &mut Room,
) -> Result<Vec<Quad>, Problem> {
    let mut quads = Vec::new();
    let mut held_bytes: usize = documents.iter().map(|(_, document)| document.len()).sum();
    let graph_bytes = if let GraphName::NamedNode(iri) = graph { iri.as_str().len() } else { 0 };
    for (format, document) in documents {
        held_bytes = held_bytes.saturating_add(expansion::hidden_bytes(*format, document)?);
        room.cover(held_bytes)?;
        let parser = RdfParser::from_format(*format).without_named_graphs().rename_blank_nodes();
        let parser =
            parser.with_base_iri(base.as_str()).map_err(|error| Error::Invalid(error.to_string()))?;
        for quad in parser.for_slice(document) {
            let oxrdf::Quad { subject, predicate, object, .. } = quad.map_err(syntax_error)?;
            let terms = [subject.as_ref().into(), predicate.as_ref().into(), object.as_ref()];
            held_bytes +=
                QUAD_BYTES + graph_bytes + TERM_COPIES * terms.map(text_bytes).iter().sum::<usize>();
            room.cover(held_bytes)?;
            quads.push(Quad { subject, predicate, object, graph_name: graph.clone() });
        }
    }
    Ok(quads)
}

fn syntax_error(error: RdfSyntaxError) -> Error {
    match error.location() {
        Some(place) => Error::Syntax {
            message: error.to_string(),
            line: place.start.line + 1,
            column: place.start.column + 1,
        },
        None => Error::Invalid(error.to_string()),
    }
}

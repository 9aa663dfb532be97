//! A look over an RDF document before its parser sees it, for what the parser would not survive or notice.
//!
//! The quads that a parser gives out are counted as they come. But it also expands abbreviations inside
//! itself, where nobody counts: XML entities made of entities, and a long prefix at each level of a deep nest.

use hexad_model::{Error, Result};
use oxrdfio::RdfFormat;
use quick_xml::events::Event;

/// The most that the parser may hold for expanded abbreviations.
pub fn hidden_bytes(format: RdfFormat, document: &[u8]) -> Result<usize> {
    match format {
        RdfFormat::NTriples | RdfFormat::NQuads => Ok(0),
        RdfFormat::Turtle | RdfFormat::TriG => Ok(turtle(document)),
        RdfFormat::RdfXml => xml(document),
        other => {
            Err(Error::Invalid(format!("hexad does not read {other}; send Turtle, N-Triples or RDF/XML")))
        }
    }
}

/// Each prefix holds an IRI, and each open bracket two. An IRI is no longer than all bases and one more.
fn turtle(document: &[u8]) -> usize {
    let (mut depth, mut depth_max, mut prefixes) = (0_usize, 0, 0);
    let (mut bases_bytes, mut iri_bytes_max, mut is_base) = (0, 0, false);
    let mut rest = document;
    while let [first, ..] = rest {
        let starts_with =
            |word: &[u8]| rest.get(..word.len()).is_some_and(|it| it.eq_ignore_ascii_case(word));
        let length = match first {
            b'\\' => 2,
            b'#' => rest.iter().position(|byte| b"\r\n".contains(byte)).unwrap_or(rest.len()),
            b'"' | b'\'' if rest.starts_with(&[*first; 3]) => quoted_length(rest, 3, &[*first; 3]),
            b'"' | b'\'' => quoted_length(rest, 1, &[*first]),
            b'<' => quoted_length(rest, 1, b">"),
            _ => 1,
        };
        match first {
            b'<' if std::mem::take(&mut is_base) => bases_bytes += length,
            b'<' => iri_bytes_max = iri_bytes_max.max(length),
            b'[' | b'(' => depth += 1,
            b']' | b')' => depth = depth.saturating_sub(1),
            b'b' | b'B' if starts_with(b"base") => is_base = true,
            b':' => is_base = false,
            b'p' | b'P' if starts_with(b"prefix") => prefixes += 1,
            _ => {}
        }
        depth_max = depth_max.max(depth);
        rest = rest.get(length..).unwrap_or_default();
    }
    const LEVEL_BYTES: usize = 128;
    (bases_bytes + iri_bytes_max + LEVEL_BYTES).saturating_mul(prefixes + 2 * depth_max)
}

fn quoted_length(text: &[u8], start: usize, end: &[u8]) -> usize {
    let mut at = start;
    while at < text.len() && !text[at..].starts_with(end) {
        at += if text[at] == b'\\' { 2 } else { 1 };
    }
    at + end.len()
}

/// Also refuses a document that is cut off between two tags, which the parser takes for a whole one.
fn xml(document: &[u8]) -> Result<usize> {
    let references = |text: &[u8]| text.iter().filter(|&&byte| byte == b'&').count();
    let mut reader = quick_xml::Reader::from_reader(document);
    let (mut depth, mut depth_max, mut tag_bytes_max, mut entity_bytes_max) = (0_usize, 0, 0, 0_usize);
    loop {
        match reader.read_event().map_err(|error| Error::Invalid(format!("malformed XML: {error}")))? {
            Event::Start(tag) => (depth, tag_bytes_max) = (depth + 1, tag_bytes_max.max(tag.len())),
            Event::End(_) => depth = depth.saturating_sub(1),
            Event::DocType(declarations) => {
                for entity in declarations.split(|&byte| byte == b'<') {
                    let bytes =
                        references(entity).saturating_mul(entity_bytes_max).saturating_add(entity.len());
                    entity_bytes_max = entity_bytes_max.max(bytes);
                }
            }
            Event::Eof if depth > 0 => {
                return Err(Error::Invalid("the document ends inside an element".into()));
            }
            Event::Eof => break,
            _ => {}
        }
        depth_max = depth_max.max(depth);
    }
    Ok(entity_bytes_max.saturating_mul(references(document)).saturating_add(depth_max * tag_bytes_max))
}

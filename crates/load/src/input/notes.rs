//! Tells a release's notes from data that is only named like one, such as `genes.txt`.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use hexad_formats::{BlankNodes, Document, RemoteContext, Sink, decompress};
use hexad_model::{Error, Result, TermParts};
use oxrdf::vocab::rdf;
use oxrdfio::{JsonLdProfileSet, RdfFormat};

/// Data has a statement within this much of its text.
const SAMPLE_BYTES: u64 = 4 << 20;
const MEMORY_BYTES_MAX: usize = 64 << 20;
/// Prose quotes no more lines of data than this.
const QUOTED_LINES_MAX: usize = 50;

/// Whether the file begins as RDF in any syntax, or is largely made of what looks like it. With `is_lenient`, one
/// statement after other text counts too.
pub(super) fn may_hold_rdf(path: &Path, is_lenient: bool) -> io::Result<bool> {
    let mut text = Vec::new();
    decompress("", File::open(path)?, MEMORY_BYTES_MAX)?.take(SAMPLE_BYTES).read_to_end(&mut text)?;
    let (data_lines, other_lines) = count_lines(&text);
    if data_lines > if is_lenient { 0 } else { other_lines.min(QUOTED_LINES_MAX) } {
        return Ok(true);
    }
    // JSON-LD may give its first statement only at its end.
    let is_long_json = text.len() as u64 == SAMPLE_BYTES && matches!(text.trim_ascii_start(), [b'{', ..]);
    let json_ld = RdfFormat::JsonLd { profile: JsonLdProfileSet::empty() };
    let gives_data = |format| {
        let document =
            Document::new(format, Some("file:///"), BlankNodes::Fresh(0)).expect("the base is an IRI");
        let mut sink = FirstQuad { is_lenient, may_exist: false };
        document.read(&text[..], &mut sink).is_err() && sink.may_exist
    };
    Ok(is_long_json
        || [RdfFormat::NQuads, RdfFormat::TriG, RdfFormat::RdfXml, json_ld].into_iter().any(gives_data))
}

/// Counts the lines that look like data, although no parser may take them, and the others that have words.
fn count_lines(text: &[u8]) -> (usize, usize) {
    // This leaves the ASCII of UTF-16 too.
    let text =
        String::from_iter(text.iter().filter(|byte| (1..128).contains(*byte)).map(|&byte| char::from(byte)));
    let lines = text
        .split(['\n', '\r'])
        .map(str::trim)
        .filter(|line| !line.starts_with('#') && line.contains(char::is_alphabetic));
    lines.fold(
        (0, 0),
        |(data, other), line| if looks_like_data(line) { (data + 1, other) } else { (data, other + 1) },
    )
}

fn looks_like_data(line: &str) -> bool {
    let is_name = |word: &str| match word.split_once(':') {
        _ if word.starts_with('<') => true,
        Some((prefix, local)) => {
            !prefix.starts_with(|first: char| !first.is_alphabetic() && first != '_')
                && local.starts_with(char::is_alphanumeric)
                && !local.contains(':')
        }
        None => false,
    };
    let first_word = line.trim_start_matches("a ").split_once([' ', '\t']);
    line.ends_with(['.', ';', ',']) && first_word.is_some_and(|(word, _)| is_name(word))
        || ["rdf:about=", "rdf:resource=", "\"@id\""].iter().any(|sign| line.contains(sign))
}

/// Ends the reading at the first sign of data.
struct FirstQuad {
    is_lenient: bool,
    may_exist: bool,
}

impl FirstQuad {
    fn found<T>(&mut self) -> Result<T> {
        self.may_exist = true;
        Err(Error::Invalid("this may be data".into()))
    }
}

impl Sink for FirstQuad {
    fn quad(&mut self, [_, predicate, _]: [TermParts<'_>; 3], _: Option<TermParts<'_>>) -> Result<()> {
        // Prose that begins with "(2026)" gives a list's triples before it fails.
        match predicate {
            TermParts::Iri(iri) if [rdf::FIRST, rdf::REST].iter().any(|it| it.as_str() == iri) => Ok(()),
            _ => self.found(),
        }
    }

    fn reserve(&mut self, bytes: usize) -> Result<()> {
        if bytes > MEMORY_BYTES_MAX { self.found() } else { Ok(()) }
    }

    fn is_lenient(&self) -> bool {
        self.is_lenient
    }

    fn fetch_context(&mut self, _: &str) -> Result<RemoteContext> {
        self.found()
    }
}

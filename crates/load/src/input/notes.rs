//! Tells a release's notes from data that is only named like one, such as `genes.txt`.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use hexad_formats::{BlankNodes, Document, RemoteContext, Sink, decompress};
use hexad_model::{Error, Result, TermParts};
use oxrdfio::{JsonLdProfileSet, RdfFormat};

/// Data has a statement within this much of its text.
const SAMPLE_BYTES: u64 = 4 << 20;
const MEMORY_BYTES_MAX: usize = 64 << 20;

/// Whether the file begins as RDF in any syntax. With `is_lenient`, a statement after other text counts too.
pub(super) fn may_hold_rdf(path: &Path, is_lenient: bool) -> io::Result<bool> {
    let mut text = Vec::new();
    decompress("", File::open(path)?, MEMORY_BYTES_MAX)?.take(SAMPLE_BYTES).read_to_end(&mut text)?;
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
    fn quad(&mut self, _: [TermParts<'_>; 3], _: Option<TermParts<'_>>) -> Result<()> {
        self.found()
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

//! Turtle, TriG and JSON-LD against the libraries' own parsers, and lenient reading in every syntax.

mod json_ld;
mod lenient;
mod rdf_1_2;
mod turtle;
mod w3c;

use std::path::PathBuf;

use hexad_formats::{BlankNodes, Document, RemoteContext, Sink};
use hexad_model::{Error, Result, TermParts};
use oxrdf::Dataset;
use oxrdf::dataset::CanonicalizationAlgorithm;
use oxrdfio::RdfFormat;

/// The quads as text, and the lines of the statements that were left out.
#[derive(Default)]
struct Found {
    quads: Vec<String>,
    left_out: Vec<u64>,
    is_lenient: bool,
    dropped_keys: Vec<String>,
    /// What stands for the W3C's address, for contexts.
    suite: Option<PathBuf>,
}

impl Sink for Found {
    fn quad(&mut self, triple: [TermParts<'_>; 3], graph: Option<TermParts<'_>>) -> Result<()> {
        let terms = triple.into_iter().chain(graph).inspect(|term| term.check().unwrap());
        let line = terms.map(|term| term.to_rdf().to_string()).collect::<Vec<_>>().join(" ");
        self.quads.push(line);
        Ok(())
    }

    fn reserve(&mut self, _: usize) -> Result<()> {
        Ok(())
    }

    fn is_lenient(&self) -> bool {
        self.is_lenient
    }

    fn left_out(&mut self, problem: Error) {
        let Error::Syntax { line, .. } = problem else { panic!("{problem} has no line") };
        self.left_out.push(line);
    }

    fn note_unmapped_key(&mut self, key: &str) {
        self.dropped_keys.push(key.into());
    }

    fn fetch_context(&mut self, url: &str) -> Result<RemoteContext> {
        if let Some((folder, path)) = self.suite.as_ref().zip(url.strip_prefix(w3c::JSON_LD_TESTS)) {
            return Ok(RemoteContext { url: url.into(), text: std::fs::read(folder.join(path))? });
        }
        let text = match url {
            "http://b/d/outer" => r#"{"@context": ["inner", {"q": {"@id": "e:q", "@context": "outer"}}]}"#,
            "http://b/d/based" => r#"{"@context": {"@base": "http://elsewhere/"}}"#,
            "http://b/d/inner" => r#"{"@context": {"p": "e:p"}}"#,
            _ => return Err(Error::Invalid(format!("{url} is not allowed"))),
        };
        Ok(RemoteContext { url: url.into(), text: text.into() })
    }
}

const BASE: &str = "http://b/d/f";

fn read(format: RdfFormat, text: impl AsRef<[u8]>) -> Result<Vec<String>> {
    read_with(format, text.as_ref(), false).map(|found| found.quads)
}

fn read_leniently(format: RdfFormat, text: impl AsRef<[u8]>) -> Result<(Vec<String>, Vec<u64>)> {
    read_with(format, text.as_ref(), true).map(|found| (found.quads, found.left_out))
}

fn read_with(format: RdfFormat, text: &[u8], is_lenient: bool) -> Result<Found> {
    let mut found = Found { is_lenient, ..Found::default() };
    Document::new(format, Some(BASE), BlankNodes::Fresh(0))?.read(text, &mut found)?;
    Ok(found)
}

/// The same for any two datasets that differ only in the labels of their blank nodes.
fn canonical(quads: impl IntoIterator<Item = impl ToString>) -> Vec<String> {
    let text: String = quads.into_iter().map(|quad| quad.to_string() + " .\n").collect();
    let mut dataset: Dataset = oxttl::NQuadsParser::new().for_slice(&text).map(Result::unwrap).collect();
    dataset.canonicalize(CanonicalizationAlgorithm::Unstable);
    let mut lines: Vec<String> = dataset.iter().map(|quad| quad.to_string()).collect();
    lines.sort_unstable();
    lines
}

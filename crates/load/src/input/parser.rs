//! Parses one document, or one block of it, into a chunk.

use std::cell::Cell;
use std::io::Read;

use hexad_model::{Error, Result, TermParts, TermRef};
use oxrdf::{GraphNameRef, Quad};
use oxrdfio::{RdfFormat, RdfParseError, RdfParser, RdfSyntaxError};

use super::chunk::{ChunkBuilder, DEFAULT_GRAPH};
use super::lines::{Block, LineByLine};
use super::source::Source;
use crate::progress::Stop;
use crate::settings::{Origin, Settings, TERM_BYTES_MAX};

/// The RDF/XML parser takes a document that is cut off between two tags for a whole one. So it is given this
/// tag at the end, and its complaint tells whether any element was still open.
const XML_END_PROBE: &str = "</hexad-end-of-input>";

pub(super) struct Document<'a> {
    pub source: &'a Source,
    parser: RdfParser,
    /// Goes before every blank node label. It is the same for all blocks of the document, and for no other.
    blank_prefix: String,
}

impl<'a> Document<'a> {
    pub fn new(source: &'a Source, settings: &Settings) -> Result<Self> {
        let mut parser = RdfParser::from_format(source.format);
        if let Some(base) = &source.base_iri {
            let invalid = |error| Error::Invalid(format!("the base {base} is not an IRI: {error}"));
            parser = parser.with_base_iri(base).map_err(invalid)?;
        }
        if let Some(graph) = &settings.graph {
            parser = parser.with_default_graph(graph.clone());
        }
        let (parser, blank_prefix) = match settings.origin {
            Origin::Documents => (parser, format!("b{:020x}_", rand::random::<u128>() >> 48)),
            Origin::Backup => (parser.lenient(), String::new()),
        };
        Ok(Self { source, parser, blank_prefix })
    }

    pub fn parse_block(&self, block: &Block, chunk: &mut ChunkBuilder<'_>) -> Result<()> {
        let mut text = String::new();
        for quad in self.parser.clone().for_slice(&block.text) {
            let quad = quad.map_err(|error| self.syntax_error(&error, block.lines_before))?;
            self.add(&quad, &mut text, chunk)?;
        }
        Ok(())
    }

    pub fn parse_whole(&self, reader: impl Read, chunk: &mut ChunkBuilder<'_>, stop: &Stop) -> Result<()> {
        let mut text = String::new();
        let line = Cell::new(0);
        let reader: Box<dyn Read> = match self.source.format {
            RdfFormat::RdfXml => Box::new(LineByLine::new(reader.chain(XML_END_PROBE.as_bytes()), &line)),
            _ => Box::new(reader),
        };
        for quad in self.parser.clone().for_reader(reader) {
            let quad = match quad {
                Ok(quad) => quad,
                Err(RdfParseError::Syntax(error)) if error.location().is_some() => {
                    return Err(self.syntax_error(&error, 0));
                }
                Err(error) if line.get() == 0 => return Err(self.error(error)),
                Err(error) => return self.judge_xml_error(&error.to_string(), line.get()),
            };
            self.add(&quad, &mut text, chunk)?;
            stop.check()?;
        }
        Ok(())
    }

    fn add(&self, quad: &Quad, text: &mut String, chunk: &mut ChunkBuilder<'_>) -> Result<()> {
        let graph = match quad.graph_name.as_ref() {
            GraphNameRef::NamedNode(iri) => self.number(iri.into(), text, chunk)?,
            GraphNameRef::BlankNode(blank) => self.number(blank.into(), text, chunk)?,
            GraphNameRef::DefaultGraph => chunk.number(TermRef::from_encoded(DEFAULT_GRAPH)),
        };
        let subject = self.number(quad.subject.as_ref().into(), text, chunk)?;
        let predicate = self.number(quad.predicate.as_ref().into(), text, chunk)?;
        let object = self.number(quad.object.as_ref(), text, chunk)?;
        chunk.push([subject, predicate, object, graph])
    }

    fn number(
        &self,
        term: oxrdf::TermRef<'_>,
        text: &mut String,
        chunk: &mut ChunkBuilder<'_>,
    ) -> Result<u32> {
        text.clear();
        match TermParts::from(term) {
            TermParts::Blank(label) => {
                TermParts::Blank(&self.blank_prefix).encode_into(text);
                text.push_str(label);
            }
            parts => parts.encode_into(text),
        }
        if text.len() > TERM_BYTES_MAX {
            let start: String = text.chars().take(60).collect();
            return Err(self.error(format!("the term {start}… is longer than {TERM_BYTES_MAX} bytes")));
        }
        Ok(chunk.number(TermRef::from_encoded(text)))
    }

    fn judge_xml_error(&self, mut problem: &str, line: u64) -> Result<()> {
        if problem.contains(XML_END_PROBE) {
            if problem.contains("does not match any open tag") {
                return Ok(());
            }
            problem = "the document ends inside an element";
        }
        Err(Error::Invalid(format!("{}:{line}: {problem}", self.source.name)))
    }

    pub fn error(&self, problem: impl std::fmt::Display) -> Error {
        Error::Invalid(format!("{}: {problem}", self.source.name))
    }

    fn syntax_error(&self, error: &RdfSyntaxError, lines_before: u64) -> Error {
        let message = error.to_string();
        let Some(place) = error.location() else { return self.error(message) };
        // The library's message begins with a place that counts from the start of the block.
        let problem = message.split_once(": ").map_or(message.as_str(), |(_, problem)| problem);
        let (line, column) = (lines_before + place.start.line + 1, place.start.column + 1);
        Error::Invalid(format!(
            "{}:{line}:{column}: syntax error on line {line}: {problem}",
            self.source.name
        ))
    }
}

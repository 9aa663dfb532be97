//! Parses one document, or one block of it, into a chunk.

use std::cell::Cell;
use std::io::Read;

use hexad_model::{Error, Result, TermParts};
use oxrdf::{GraphNameRef, NamedNode, Quad};
use oxrdfio::{RdfFormat, RdfParseError, RdfParser, RdfSyntaxError};

use super::chunk::ChunkBuilder;
use super::lines::{Block, LineByLine};
use super::plain::{self, PlainLine};
use super::source::Source;
use crate::progress::Stop;
use crate::settings::{Origin, Settings};

/// The RDF/XML parser takes a document that is cut off between two tags for a whole one. So it is given this
/// tag at the end, and its complaint tells whether any element was still open.
const XML_END_PROBE: &str = "</hexad-end-of-input>";

pub(super) struct Document<'a> {
    pub source: &'a Source,
    parser: RdfParser,
    /// Goes before every blank node label. It is the same for all blocks of the document, and for no other.
    blank_prefix: String,
    /// Where triples without a graph go.
    graph: Option<&'a str>,
}

impl<'a> Document<'a> {
    pub fn new(source: &'a Source, settings: &'a Settings) -> Result<Self> {
        let mut parser = RdfParser::from_format(source.format);
        if let Some(base) = &source.base_iri {
            let invalid = |error| Error::Invalid(format!("the base {base} is not an IRI: {error}"));
            parser = parser.with_base_iri(base).map_err(invalid)?;
        }
        let (parser, blank_prefix) = match settings.origin {
            Origin::Documents => (parser, format!("b{:020x}_", rand::random::<u128>() >> 48)),
            Origin::Backup => (parser.lenient(), String::new()),
        };
        Ok(Self { source, parser, blank_prefix, graph: settings.graph.as_ref().map(NamedNode::as_str) })
    }

    pub fn parse_block(&self, block: &Block, chunk: &mut ChunkBuilder<'_>) -> Result<()> {
        let Ok(text) = str::from_utf8(&block.text) else {
            return self.parse_lines(&block.text, block.lines_before, chunk);
        };
        let mut start = 0;
        let ends = memchr::memchr_iter(b'\n', text.as_bytes()).chain([text.len()]);
        for (lines_before, end) in (block.lines_before..).zip(ends) {
            let line = &text[start..end];
            start = end + 1;
            match plain::parse(line) {
                Some(PlainLine { triple, graph })
                    if graph.is_none() || self.source.format.supports_datasets() =>
                {
                    self.add(triple, graph, chunk)?;
                }
                _ => self.parse_lines(line.as_bytes(), lines_before, chunk)?,
            }
        }
        Ok(())
    }

    fn parse_lines(&self, text: &[u8], lines_before: u64, chunk: &mut ChunkBuilder<'_>) -> Result<()> {
        for quad in self.parser.clone().for_slice(text) {
            self.add_parsed(&quad.map_err(|error| self.syntax_error(&error, lines_before))?, chunk)?;
        }
        Ok(())
    }

    pub fn parse_whole(&self, reader: impl Read, chunk: &mut ChunkBuilder<'_>, stop: &Stop) -> Result<()> {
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
            self.add_parsed(&quad, chunk)?;
            stop.check()?;
        }
        Ok(())
    }

    fn add_parsed(&self, quad: &Quad, chunk: &mut ChunkBuilder<'_>) -> Result<()> {
        let triple = [quad.subject.as_ref().into(), quad.predicate.as_ref().into(), quad.object.as_ref()];
        let graph = match quad.graph_name.as_ref() {
            GraphNameRef::NamedNode(iri) => Some(TermParts::Iri(iri.as_str())),
            GraphNameRef::BlankNode(blank) => Some(TermParts::Blank(blank.as_str())),
            GraphNameRef::DefaultGraph => None,
        };
        self.add(triple.map(TermParts::from), graph, chunk)
    }

    #[inline]
    fn add(
        &self,
        triple: [TermParts<'_>; 3],
        graph: Option<TermParts<'_>>,
        chunk: &mut ChunkBuilder<'_>,
    ) -> Result<()> {
        let [subject, predicate, object] = triple;
        let mut labels: [String; 3] = Default::default();
        let [for_subject, for_object, for_graph] = &mut labels;
        let triple = [self.scoped(subject, for_subject), predicate, self.scoped(object, for_object)];
        chunk
            .push(triple, graph.map(|graph| self.scoped(graph, for_graph)).or(self.graph.map(TermParts::Iri)))
    }

    #[inline]
    fn scoped<'t>(&self, term: TermParts<'t>, buffer: &'t mut String) -> TermParts<'t> {
        let TermParts::Blank(label) = term else { return term };
        *buffer = [&self.blank_prefix, label].concat();
        TermParts::Blank(buffer)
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

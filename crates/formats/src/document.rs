//! The way in: a [`Document`] says how to read a text, and a [`Sink`] takes its quads.

use std::fmt::Write;
use std::io::Read;

use hexad_model::{BlankLabels, Error, Result, TermParts, rdf_1_2};
use oxiri::Iri;
use oxrdf::{GraphNameRef, Quad};
use oxrdfio::RdfFormat;
use oxttl::{NQuadsParser, NTriplesParser, TurtleSyntaxError};

use crate::broken_statements::{BrokenStatements, is_other_text};
use crate::dump_marks::WholeDumps;
use crate::holes::WithoutHoles;
use crate::lines::{Block, Blocks};
use crate::meter::Meter;
use crate::plain::{self, PlainLine};
use crate::{foreign, json_ld, rdf_xml, turtle};

/// The size of the blocks in which one thread reads N-Triples and N-Quads.
const BLOCK_BYTES: usize = 32 << 10;

/// Editors on Windows put this at the start of UTF-8 text.
pub(crate) const BYTE_ORDER_MARK: &[u8] = &[0xef, 0xbb, 0xbf];

/// Files that are joined end to end leave a mark at the start of any line.
pub(crate) fn without_byte_order_marks(mut line: &[u8]) -> &[u8] {
    while let Some(rest) = line.strip_prefix(BYTE_ORDER_MARK) {
        line = rest;
    }
    line
}

/// The text of CSV or TSV, without its byte-order mark. It is refused as a document is, if it is something else or has a hole.
pub fn table_text<R: Read>(mut text: R) -> Result<impl Read + use<R>> {
    let start = foreign::read_start(&mut text)?;
    foreign::refuse_wide_encoding(&start)?;
    Ok(WithoutHoles::new(std::io::Cursor::new(without_byte_order_marks(&start).to_vec()).chain(text)))
}

/// Takes what a reader finds. An error from any method ends the reading, and is returned unchanged.
pub trait Sink {
    /// Takes a subject, a predicate and an object, and the graph unless it is the default one.
    fn quad(&mut self, triple: [TermParts<'_>; 3], graph: Option<TermParts<'_>>) -> Result<()>;

    /// The reader needs `bytes` of memory in all, not counting quads that it has handed over. This is also
    /// called every few milliseconds of work, so it is the place to check a deadline.
    fn reserve(&mut self, bytes: usize) -> Result<()>;

    /// Whether the reader should leave out the statements that are invalid, rather than fail at the first.
    fn is_lenient(&self) -> bool {
        false
    }

    /// Whether the quads take the place of others, so that a text which is RDF only by chance would lose data.
    fn replaces_graph(&self) -> bool {
        false
    }

    /// Tells a lenient sink of a statement that was left out, with an [`Error::Syntax`] that says where and why.
    fn left_out(&mut self, _problem: Error) {}

    /// Tells a lenient sink that the line which was just left out does not even look like a statement.
    fn note_other_text(&mut self) {}

    /// Tells of a key in JSON-LD whose value is dropped: one that no context mentions, a `@direction`, or a `@value` or
    /// `@list` that belongs to no property.
    fn note_unmapped_key(&mut self, _key: &str) {}

    /// Gets a context that a JSON-LD document refers to, if its place is allowed. It is asked for once for each document.
    fn fetch_context(&mut self, url: &str) -> Result<RemoteContext> {
        Err(Error::Invalid(format!("the context {url} is not in the document, and may not be fetched")))
    }
}

/// A document that holds a JSON-LD context.
#[derive(Debug, Clone)]
pub struct RemoteContext {
    /// Where it was found, after any redirects.
    pub url: String,
    pub text: Vec<u8>,
}

/// Reports an invalid statement, which is an error unless the sink is lenient.
pub(crate) fn leave_out(sink: &mut (impl Sink + ?Sized), problem: Error) -> Result<()> {
    if !sink.is_lenient() {
        return Err(problem);
    }
    sink.left_out(problem);
    Ok(())
}

/// Checks all but the blank nodes, whose labels are made valid on their way to the sink.
pub(crate) fn check_quad(triple: [TermParts<'_>; 3], graph: Option<TermParts<'_>>) -> Result<()> {
    triple.into_iter().chain(graph).try_for_each(|term| match term {
        TermParts::Blank(_) => Ok(()),
        TermParts::Iri(iri) if plain::is_plain_iri(iri) => Ok(()),
        _ => term.check(),
    })
}

/// What becomes of a document's blank nodes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BlankNodes {
    /// They are new, and distinct from those of any document with another random number.
    Fresh(u128),
    /// The document is part of a backup. Its terms were in a store before, and are taken as they are.
    Restored,
}

/// How to read one document.
pub struct Document {
    format: RdfFormat,
    base: Option<Iri<String>>,
    /// A backup has none, since its labels are kept.
    labels: Option<BlankLabels>,
    is_backup: bool,
    is_format_a_guess: bool,
}

impl Document {
    /// Relative IRIs are resolved against `base`, and are errors without one.
    pub fn new(format: RdfFormat, base: Option<&str>, blank_nodes: BlankNodes) -> Result<Self> {
        let parse = |base: &str| {
            Iri::parse(base.to_owned())
                .map_err(|error| Error::Invalid(format!("the base {base} is not an IRI: {error}")))
        };
        let labels = match blank_nodes {
            BlankNodes::Fresh(random) => Some(BlankLabels::new(random)),
            BlankNodes::Restored => None,
        };
        let is_backup = blank_nodes == BlankNodes::Restored;
        Ok(Self { format, base: base.map(parse).transpose()?, labels, is_backup, is_format_a_guess: false })
    }

    /// For a name such as `.owl`, which publishers give to any syntax: the text's own start overrules the format.
    #[must_use]
    pub fn guessing_format(self, is_format_a_guess: bool) -> Self {
        Self { is_format_a_guess, ..self }
    }

    /// The start of a text, and the syntax that it is in.
    fn recognise(&self, text: &mut impl Read) -> Result<(Vec<u8>, RdfFormat)> {
        let start = foreign::read_start(text)?;
        match foreign::other_syntax(&start, self.format) {
            None => Ok((start, self.format)),
            Some(other) if self.is_format_a_guess && !self.is_line_based() => Ok((start, other)),
            Some(other) => Err(Error::Invalid(format!(
                "this is {other}, not {}; say so with its name, with `--format {}`, or with the type {}",
                self.format,
                other.file_extension(),
                other.media_type()
            ))),
        }
    }

    /// Whether the text can be cut into [`Blocks`], for [`Self::read_block`].
    pub fn is_line_based(&self) -> bool {
        matches!(self.format, RdfFormat::NTriples | RdfFormat::NQuads)
    }

    /// Cuts a line-based text into blocks of about `block_bytes`. They end with an error if it is a part of a dump, or
    /// where a sink that `is_lenient` would be given a piece of a bad statement.
    pub fn blocks<R: Read>(
        &self,
        mut text: R,
        block_bytes: usize,
        is_lenient: bool,
    ) -> Result<Blocks<impl Read + use<R>>> {
        let text = std::io::Cursor::new(self.recognise(&mut text)?.0).chain(text);
        // A restore reads a backup part by part, and has the manifest to say whether it is whole.
        let text = WholeDumps::new(WithoutHoles::new(text), !self.is_backup);
        let broken = is_lenient.then(|| BrokenStatements::new(self.format.supports_datasets()));
        Ok(Blocks::new(text, block_bytes, broken))
    }

    /// Reads a whole text. After an error, the sink must discard the quads that it has been given.
    pub fn read(&self, mut text: impl Read, sink: &mut impl Sink) -> Result<()> {
        if self.is_line_based() {
            let (mut blocks, mut buffer) = (self.blocks(text, BLOCK_BYTES, sink.is_lenient())?, Vec::new());
            while let Some(block) = blocks.next(buffer, |bytes| sink.reserve(bytes))? {
                self.read_block(&block, sink)?;
                buffer = block.text;
            }
            return Ok(());
        }
        let (start, format) = self.recognise(&mut text)?;
        if format != RdfFormat::RdfXml {
            foreign::refuse_wide_encoding(&start)?;
        }
        let text = WithoutHoles::new(start.as_slice().chain(text));
        let mut sink = Scoped { labels: self.labels, sink };
        let (meter, base) = (Meter::new(&mut sink), self.base.clone());
        match format {
            RdfFormat::Turtle => turtle::read(text, base, false, meter),
            RdfFormat::TriG => turtle::read(text, base, true, meter),
            RdfFormat::JsonLd { .. } => json_ld::read(text, base, meter),
            RdfFormat::RdfXml => rdf_xml::read(text, base, meter),
            other => Err(Error::Invalid(format!(
                "hexad does not read {other}; send Turtle, N-Triples, RDF/XML or JSON-LD"
            ))),
        }
    }

    /// Reads some lines of N-Triples or N-Quads. Blocks may be read in any order, and on any thread.
    pub fn read_block(&self, block: &Block, sink: &mut impl Sink) -> Result<()> {
        let sink = &mut Scoped { labels: self.labels, sink };
        let bytes = &block.text[..];
        // A strict reader finds this too, after any earlier error.
        if sink.is_lenient() && is_cut_off(bytes) {
            return Err(Error::Invalid("the document is cut off inside its last line".into()));
        }
        let Ok(text) = str::from_utf8(bytes) else {
            let mut lines = (block.lines_before..).zip(bytes.split(|&byte| byte == b'\n'));
            return lines
                .try_for_each(|(lines_before, line)| self.read_with_library(line, lines_before, sink));
        };
        let mut start = 0;
        let ends = memchr::memchr_iter(b'\n', text.as_bytes()).chain([text.len()]);
        for (lines_before, end) in (block.lines_before..).zip(ends) {
            let line = &text[start..end];
            start = end + 1;
            match plain::parse(line) {
                Some(PlainLine { triple, graph }) if graph.is_none() || self.format.supports_datasets() => {
                    sink.quad(triple, graph)?;
                }
                _ if line.is_empty() => {}
                _ if self.is_backup => {
                    self.read_with_library(with_valid_labels(line).as_bytes(), lines_before, sink)?;
                }
                _ => self.read_with_library(line.as_bytes(), lines_before, sink)?,
            }
        }
        Ok(())
    }

    /// `text` has no line feed. It is one line, unless the document's lines end in carriage returns alone.
    fn read_with_library(&self, text: &[u8], lines_before: u64, sink: &mut impl Sink) -> Result<()> {
        for (lines_before, line) in
            (lines_before..).zip(text.split(|&byte| byte == b'\r').map(without_byte_order_marks))
        {
            // The parser gives a quad out before it has seen the end of the line, which may yet be at fault.
            let quads: Result<Vec<Quad>, _> = match (self.format, self.is_backup) {
                _ if line.is_empty() => continue,
                (RdfFormat::NTriples, _) => (NTriplesParser::new().for_slice(line))
                    .map(|triple| Ok(triple?.in_graph(GraphNameRef::DefaultGraph)))
                    .collect(),
                (_, false) => NQuadsParser::new().for_slice(line).collect(),
                (_, true) => NQuadsParser::new().lenient().for_slice(line).collect(),
            };
            match quads {
                Ok(quads) => {
                    quads.iter().map(parts_of).try_for_each(|(triple, graph)| sink.quad(triple, graph))?
                }
                Err(_) if foreign::is_from_web_page(line) => {
                    let message =
                        "this is a web page, as a failed download leaves; fetch the file again".into();
                    return Err(Error::Syntax { message, line: lines_before + 1, column: 1 });
                }
                Err(error) => {
                    leave_out(sink, syntax_error(&error, line, lines_before))?;
                    if is_other_text(line) {
                        sink.note_other_text();
                    }
                }
            }
        }
        Ok(())
    }
}

/// Whether a block ends inside a statement. Only a document's last block can end without a line break.
fn is_cut_off(block: &[u8]) -> bool {
    let last_line = &block[memchr::memrchr2(b'\n', b'\r', block).map_or(0, |line_break| line_break + 1)..];
    let last_line = without_byte_order_marks(last_line);
    !ends_with_final_dot(last_line) && NQuadsParser::new().for_slice(last_line).any(|quad| quad.is_err())
}

/// Whether a line ends with a dot that is not inside an IRI or a string.
fn ends_with_final_dot(line: &[u8]) -> bool {
    let (mut bytes, mut closer) = (line.iter(), None);
    while let Some(&byte) = bytes.next() {
        match (closer, byte) {
            (None, b'<') => closer = Some(b'>'),
            (None, b'"') => closer = Some(b'"'),
            (Some(b'"'), b'\\') => _ = bytes.next(),
            _ if closer == Some(byte) => closer = None,
            _ => {}
        }
    }
    closer.is_none() && line.trim_ascii_end().ends_with(b".")
}

/// Gives a document's blank nodes labels of their own.
struct Scoped<'a, S> {
    labels: Option<BlankLabels>,
    sink: &'a mut S,
}

impl<S> Scoped<'_, S> {
    #[inline]
    fn scoped<'t>(&self, term: TermParts<'t>, buffer: &'t mut String) -> TermParts<'t> {
        let (TermParts::Blank(label), Some(labels)) = (term, &self.labels) else { return term };
        buffer.reserve(BlankLabels::LABEL_BYTES);
        write!(buffer, "{}", labels.of(label.as_bytes())).expect("a string takes any text");
        TermParts::Blank(buffer)
    }
}

impl<S: Sink> Sink for Scoped<'_, S> {
    #[inline]
    fn quad(&mut self, triple: [TermParts<'_>; 3], graph: Option<TermParts<'_>>) -> Result<()> {
        let [subject, predicate, object] = triple;
        let mut labels: [String; 3] = Default::default();
        let [for_subject, for_object, for_graph] = &mut labels;
        let triple = [self.scoped(subject, for_subject), predicate, self.scoped(object, for_object)];
        let graph = graph.map(|graph| self.scoped(graph, for_graph));
        self.sink.quad(triple, graph)
    }

    fn reserve(&mut self, bytes: usize) -> Result<()> {
        self.sink.reserve(bytes)
    }

    fn is_lenient(&self) -> bool {
        self.sink.is_lenient()
    }

    fn replaces_graph(&self) -> bool {
        self.sink.replaces_graph()
    }

    fn left_out(&mut self, problem: Error) {
        self.sink.left_out(problem);
    }

    fn note_other_text(&mut self) {
        self.sink.note_other_text();
    }

    fn note_unmapped_key(&mut self, key: &str) {
        self.sink.note_unmapped_key(key);
    }

    fn fetch_context(&mut self, url: &str) -> Result<RemoteContext> {
        self.sink.fetch_context(url)
    }
}

/// Early versions stored blank node labels that N-Quads cannot spell, such as `a.` from RDF/XML, and wrote them
/// to backups. This renames them. A backup's terms are separated by single spaces, and only its literal can
/// hold a space or a quote.
fn with_valid_labels(line: &str) -> String {
    let renamed = |terms: &str| {
        let rename = |term: &str| match term.strip_prefix("_:") {
            Some(label) => format!("_:{}", hexad_model::valid_blank_label(label)),
            None => term.to_owned(),
        };
        terms.split(' ').map(rename).collect::<Vec<_>>().join(" ")
    };
    match (line.find('"'), line.rfind('"')) {
        (Some(start), Some(end)) => {
            [&renamed(&line[..start]), &line[start..end], &renamed(&line[end..])].concat()
        }
        _ => renamed(line),
    }
}

pub(crate) fn parts_of(quad: &Quad) -> ([TermParts<'_>; 3], Option<TermParts<'_>>) {
    let triple = [quad.subject.as_ref().into(), quad.predicate.as_ref().into(), quad.object.as_ref()];
    let graph = match quad.graph_name.as_ref() {
        GraphNameRef::NamedNode(iri) => Some(TermParts::Iri(iri.as_str())),
        GraphNameRef::BlankNode(blank) => Some(TermParts::Blank(blank.as_str())),
        GraphNameRef::DefaultGraph => None,
    };
    (triple.map(TermParts::from), graph)
}

fn syntax_error(error: &TurtleSyntaxError, line: &[u8], lines_before: u64) -> Error {
    let start = error.location().start;
    let rest = line.get(start.offset as usize..).unwrap_or_default();
    Error::Syntax {
        message: rdf_1_2_at(rest).map_or_else(|| error.message().to_owned(), rdf_1_2::refusal),
        line: lines_before + start.line + 1,
        column: start.column + 1,
    }
}

/// The token at the start of `text`, if only RDF 1.2 has it.
fn rdf_1_2_at(text: &[u8]) -> Option<&str> {
    let word = text.split(|byte| !byte.is_ascii_alphanumeric() && !b"@-".contains(byte)).next()?;
    let word = str::from_utf8(word).expect("it is ASCII");
    let is_new = word == "VERSION" || word.starts_with('@') && rdf_1_2::has_direction(word);
    rdf_1_2::symbol_at(text).or(is_new.then_some(word))
}

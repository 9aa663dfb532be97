//! The grammars of [Turtle](https://www.w3.org/TR/turtle/#sec-grammar-grammar) and
//! [TriG](https://www.w3.org/TR/trig/#sec-grammar).
//!
//! Each open bracket has a [`Frame`] on a stack, so memory follows the depth of the document and not its length.
//! A term is expanded and checked once, where it is written, in a buffer that is used again.
//!
//! A lenient reader leaves out each triple that has an invalid term, and the whole of a statement with bad syntax.
//! An error that could change the meaning of what follows, as in a directive or a graph's braces, always ends the reading.

mod lexer;
mod structure;

use std::collections::HashMap;
use std::fmt::Write;
use std::io::Read;

use hexad_model::{Error, Result, TermList, TermParts, resolve_iri};
use oxiri::Iri;
use oxrdf::NamedNodeRef;
use oxrdf::vocab::{rdf, xsd};

use self::lexer::{Lexer, Position, Token};
use self::structure::StructureWatch;
use crate::meter::Meter;
use crate::plain::is_plain_iri;

/// What a frame or a prefix takes besides its text, in a collection that may be half empty and being moved.
const ENTRY_BYTES: usize = 512;
/// The base, the graph, the subject, the predicate, the object, and what resolving an IRI or scoping a label makes.
const COPIES_OF_NODE: usize = 16;

/// An IRI or a blank node.
#[derive(Default)]
struct Node {
    text: String,
    is_blank: bool,
    /// Why it is invalid. Only a lenient reader goes on with such a node.
    problem: Option<String>,
}

impl Node {
    fn parts(&self) -> TermParts<'_> {
        if self.is_blank { TermParts::Blank(&self.text) } else { TermParts::Iri(&self.text) }
    }

    fn set(&mut self, pieces: [&str; 2], is_blank: bool) {
        self.text.clear();
        self.text.reserve_exact(pieces[0].len() + pieces[1].len());
        self.text.extend(pieces);
        (self.is_blank, self.problem) = (is_blank, None);
    }

    fn set_iri(&mut self, iri: NamedNodeRef<'_>) {
        self.set([iri.as_str(), ""], false);
    }
}

/// A statement, a `[ … ]` or a `( … )` that is being read. In the last, the subject is the list's current cell.
#[derive(Default)]
struct Frame {
    subject: Node,
    predicate: Node,
    /// The bracket that ends it, or none for a statement.
    closer: Option<u8>,
    /// Whether it is the subject of the statement around it, rather than an object.
    is_subject: bool,
}

impl Frame {
    fn size_bytes(&self) -> usize {
        ENTRY_BYTES + self.subject.text.capacity() + self.predicate.text.capacity()
    }
}

/// What comes next in the innermost frame.
enum Expected {
    Verb,
    VerbOrEnd,
    Object,
    AfterObject,
    End,
}

struct Parser<'a, R> {
    lexer: Lexer<'a, R>,
    has_graphs: bool,
    base: Option<Iri<String>>,
    prefixes: HashMap<String, String>,
    /// `Some` inside braces, with `None` for those of the default graph.
    graph: Option<Option<Node>>,
    frame: Frame,
    outer_frames: Vec<Frame>,
    /// The node that was read last, and the text of the literal that was.
    node: Node,
    literal: String,
    longest_node_bytes: usize,
    blank_nodes: u64,
    /// A lenient reader holds a statement's triples back until it has seen the statement's end.
    held_back: Option<TermList>,
}

/// Reads Turtle, or with `has_graphs` TriG.
pub(crate) fn read(
    text: impl Read,
    base: Option<Iri<String>>,
    has_graphs: bool,
    meter: Meter<'_>,
) -> Result<()> {
    let mut parser = Parser {
        held_back: meter.is_lenient().then(TermList::default),
        lexer: Lexer::new(text, has_graphs, meter)?,
        has_graphs,
        base,
        prefixes: HashMap::new(),
        graph: None,
        frame: Frame::default(),
        outer_frames: Vec::new(),
        node: Node::default(),
        literal: String::new(),
        longest_node_bytes: 0,
        blank_nodes: 0,
    };
    while parser.lexer.token != Token::End || parser.graph.is_some() {
        if !parser.directive()? {
            parser.lexer.begin_statement();
            let (start, first) = (parser.lexer.position, parser.lexer.token);
            if let Err(error) = parser.statement() {
                parser.skip_statement(start, first, error)?;
                continue;
            }
        }
        parser.lexer.watch.as_mut().map(StructureWatch::note_accepted);
    }
    Ok(())
}

impl<R: Read> Parser<'_, R> {
    /// Reads a declaration of a prefix or a base, if one comes next.
    fn directive(&mut self) -> Result<bool> {
        let has_dot = self.lexer.token == Token::AtWord;
        let is = |name| if has_dot { self.lexer.text == name } else { self.is_keyword(name) };
        let is_prefix = is("prefix");
        if self.graph.is_some() || !(is_prefix || is("base")) {
            return Ok(false);
        }
        self.lexer.advance()?;
        let mut prefix = None;
        if is_prefix {
            match self.lexer.token {
                Token::PrefixedName { colon } if colon + 1 == self.lexer.text.len() => {
                    self.make_room(colon)?;
                    prefix = Some(self.lexer.text[..colon].to_owned());
                }
                _ => return Err(self.expected("a prefix, such as ex:")),
            }
            self.lexer.advance()?;
        }
        if self.lexer.token != Token::Iri {
            return Err(self.expected("an IRI in angle brackets"));
        }
        self.read_node()?;
        let iri = self.node.text.clone();
        match (prefix, &self.node.problem) {
            (Some(prefix), _) => {
                let name_bytes = ENTRY_BYTES + prefix.len();
                self.lexer.meter.hold(name_bytes + iri.len())?;
                if let Some(old) = self.prefixes.insert(prefix, iri) {
                    self.lexer.meter.release(name_bytes + old.len());
                }
            }
            (None, Some(problem)) => return Err(self.lexer.position.error(problem)),
            (None, None) => self.base = Some(Iri::parse_unchecked(iri)),
        }
        self.lexer.advance()?;
        if has_dot {
            self.require(b'.')?;
        }
        Ok(true)
    }

    /// Reads the triples up to a dot, or what opens or closes a graph.
    fn statement(&mut self) -> Result<()> {
        let may_open_graph = self.has_graphs && self.graph.is_none();
        if self.graph.is_some() && self.is_at(b'}') || may_open_graph && self.is_at(b'{') {
            self.graph = may_open_graph.then_some(None);
            return self.lexer.advance();
        }
        let must_open_graph = may_open_graph && self.is_keyword("graph");
        if must_open_graph {
            self.lexer.advance()?;
        }

        let is_list = self.is_at(b'(');
        let (mut expected, mut is_one_node) = (Expected::Verb, !is_list);
        if is_list || self.is_at(b'[') {
            let closer = self.read_bracket()?;
            self.frame.subject.set([&self.node.text, ""], self.node.is_blank);
            if let Some(closer) = closer {
                (expected, is_one_node) = (self.push_frame(closer, true)?, false);
            }
        } else if self.read_node()? {
            std::mem::swap(&mut self.frame.subject, &mut self.node);
            self.lexer.advance()?;
        } else {
            return Err(self.expected("a subject"));
        }
        if may_open_graph && is_one_node && self.is_at(b'{') {
            self.graph = Some(Some(std::mem::take(&mut self.frame.subject)));
            return self.lexer.advance();
        }
        if must_open_graph {
            return Err(self.expected("a graph's name and {"));
        }

        self.predicates_and_objects(expected)?;
        if !(self.graph.is_some() && self.is_at(b'}')) {
            self.require(b'.')?;
            // The dot may be part of a bad term, as in `ex:Acme_Inc. ;`, and `ex:Acme_Inc` was then never meant.
            if self.held_back.is_some() && !self.lexer.begins_line() && !self.may_follow_statement() {
                return Err(self.expected("a subject"));
            }
        }
        self.release_held_back(true)
    }

    fn may_follow_statement(&self) -> bool {
        match self.lexer.token {
            Token::Iri | Token::PrefixedName { .. } | Token::BlankLabel | Token::AtWord | Token::End => true,
            Token::Punctuation(punctuation) => b"[({}".contains(&punctuation),
            _ => ["prefix", "base", "graph"].iter().any(|keyword| self.is_keyword(keyword)),
        }
    }

    /// Reads until the statement's own frame has ended.
    fn predicates_and_objects(&mut self, mut expected: Expected) -> Result<()> {
        loop {
            expected = match expected {
                Expected::VerbOrEnd if matches!(self.lexer.token, Token::Punctuation(_)) => Expected::End,
                Expected::Verb | Expected::VerbOrEnd => {
                    if self.lexer.token == Token::Word && self.lexer.text == "a" {
                        self.node.set_iri(rdf::TYPE);
                    } else if self.lexer.token == Token::BlankLabel || !self.read_node()? {
                        return Err(self.expected("a predicate"));
                    }
                    std::mem::swap(&mut self.frame.predicate, &mut self.node);
                    self.lexer.advance()?;
                    Expected::Object
                }
                Expected::Object => self.object()?,
                Expected::AfterObject if self.frame.closer == Some(b')') => self.next_cell()?,
                Expected::AfterObject if self.take(b',')? => Expected::Object,
                Expected::AfterObject if self.take(b';')? => {
                    while self.take(b';')? {}
                    Expected::VerbOrEnd
                }
                Expected::AfterObject | Expected::End => {
                    let Some(closer) = self.frame.closer else { return Ok(()) };
                    self.require(closer)?;
                    match (self.pop_frame(), closer) {
                        (true, b']') => Expected::VerbOrEnd,
                        (true, _) => Expected::Verb,
                        (false, _) => Expected::AfterObject,
                    }
                }
            };
        }
    }

    fn object(&mut self) -> Result<Expected> {
        let position = self.lexer.position;
        let datatype = match self.lexer.token {
            Token::Punctuation(b'[' | b'(') => {
                let closer = self.read_bracket()?;
                self.emit(position, Object::Node)?;
                return closer.map_or(Ok(Expected::AfterObject), |closer| self.push_frame(closer, false));
            }
            Token::String => return self.string().map(|()| Expected::AfterObject),
            Token::Integer => Some(xsd::INTEGER),
            Token::Decimal => Some(xsd::DECIMAL),
            Token::Double => Some(xsd::DOUBLE),
            Token::Word if matches!(&*self.lexer.text, "true" | "false") => Some(xsd::BOOLEAN),
            _ => None,
        };
        if datatype.is_none() && !self.read_node()? {
            return Err(self.expected("an object"));
        }
        if let Some(datatype) = datatype {
            self.node.set_iri(datatype);
            std::mem::swap(&mut self.literal, &mut self.lexer.text);
        }
        self.emit(position, if datatype.is_some() { Object::Typed } else { Object::Node })?;
        self.lexer.advance()?;
        Ok(Expected::AfterObject)
    }

    /// Reads a string, and its language or its datatype.
    fn string(&mut self) -> Result<()> {
        let position = self.lexer.position;
        std::mem::swap(&mut self.literal, &mut self.lexer.text);
        self.lexer.advance()?;
        if self.lexer.token == Token::AtWord {
            self.make_room(self.lexer.text.len())?;
            self.node.set([&self.lexer.text, ""], false);
            self.node.text.make_ascii_lowercase();
            let language = &self.node.text;
            if language.len() != 2 || !language.bytes().all(|byte| byte.is_ascii_lowercase()) {
                self.note_problem(TermParts::Tagged { value: "", language }.check().err())?;
            }
            self.emit(position, Object::Tagged)?;
        } else if self.take(b'^')? {
            if self.lexer.token == Token::BlankLabel || !self.read_node()? {
                return Err(self.expected("a datatype"));
            }
            if self.node.text == rdf::LANG_STRING.as_str() {
                self.note_problem(TermParts::Typed { value: "", datatype: &self.node.text }.check().err())?;
            }
            self.emit(position, Object::Typed)?;
        } else {
            self.node.problem = None;
            return self.emit(position, Object::Simple);
        }
        self.lexer.advance()
    }

    /// Links the list's current cell to the next one, or to `rdf:nil`.
    fn next_cell(&mut self) -> Result<Expected> {
        let is_last = self.is_at(b')');
        if is_last {
            self.node.set_iri(rdf::NIL)
        } else {
            self.new_blank_node()
        }
        self.frame.predicate.set_iri(rdf::REST);
        self.emit(self.lexer.position, Object::Node)?;
        self.frame.predicate.set_iri(rdf::FIRST);
        std::mem::swap(&mut self.frame.subject, &mut self.node);
        Ok(if is_last { Expected::End } else { Expected::Object })
    }

    /// Takes an opening bracket, and makes `node` what it stands for. Gives the bracket that must still close it.
    fn read_bracket(&mut self) -> Result<Option<u8>> {
        let closer = if self.is_at(b'[') { b']' } else { b')' };
        self.lexer.advance()?;
        let is_empty = self.take(closer)?;
        if is_empty && closer == b')' {
            self.node.set_iri(rdf::NIL)
        } else {
            self.new_blank_node()
        }
        Ok((!is_empty).then_some(closer))
    }

    /// Opens a frame whose subject is `node`.
    fn push_frame(&mut self, closer: u8, is_subject: bool) -> Result<Expected> {
        self.lexer.meter.hold(self.frame.size_bytes())?;
        let subject = std::mem::take(&mut self.node);
        let inner = Frame { subject, predicate: Node::default(), closer: Some(closer), is_subject };
        self.outer_frames.push(std::mem::replace(&mut self.frame, inner));
        if closer == b']' {
            return Ok(Expected::Verb);
        }
        self.frame.predicate.set_iri(rdf::FIRST);
        Ok(Expected::Object)
    }

    /// Gives whether the frame that ends was a subject.
    fn pop_frame(&mut self) -> bool {
        let outer = self.outer_frames.pop().expect("a bracket is inside a statement");
        self.lexer.meter.release(outer.size_bytes());
        std::mem::replace(&mut self.frame, outer).is_subject
    }

    /// Its label has a `#`, which no written label can.
    fn new_blank_node(&mut self) {
        self.blank_nodes += 1;
        self.node.set(["#", ""], true);
        write!(self.node.text, "{}", self.blank_nodes).expect("a string takes any text");
    }

    /// Makes `node` the IRI or the labelled blank node that the current token is. False if it is neither.
    fn read_node(&mut self) -> Result<bool> {
        let written_bytes = self.lexer.text.len();
        match self.lexer.token {
            Token::BlankLabel => {
                self.make_room(written_bytes)?;
                self.node.set([&self.lexer.text, ""], true);
            }
            Token::Iri => {
                self.make_room(written_bytes)?;
                self.node.set([&self.lexer.text, ""], false);
                if !is_plain_iri(&self.node.text) && Iri::parse(self.node.text.as_str()).is_err() {
                    self.resolve_node()?;
                }
            }
            Token::PrefixedName { colon } => {
                let (prefix, local) = (&self.lexer.text[..colon], &self.lexer.text[colon + 1..]);
                let Some(namespace) = self.prefixes.get(prefix) else {
                    let problem = Error::Invalid(format!("the prefix {prefix:.200}: has not been declared"));
                    return self.note_problem(Some(problem)).map(|()| true);
                };
                let bytes = namespace.len() + local.len();
                make_room(&mut self.lexer.meter, &mut self.longest_node_bytes, bytes)?;
                self.node.set([namespace, local], false);
                if !is_plain_iri(&self.node.text) {
                    self.note_problem(self.node.parts().check().err())?;
                }
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// `node` is not an absolute IRI, but may be a relative one.
    fn resolve_node(&mut self) -> Result<()> {
        self.make_room(self.base.as_ref().map_or(0, |base| base.as_str().len()) + self.node.text.len())?;
        match self.base.as_ref().and_then(|base| resolve_iri(base, &self.node.text).ok()) {
            Some(iri) => self.node.text = iri.into_inner(),
            None => return self.note_problem(self.node.parts().check().err()),
        }
        // Resolving can make an invalid IRI out of valid pieces.
        if is_plain_iri(&self.node.text) {
            Ok(())
        } else {
            self.note_problem(self.node.parts().check().err())
        }
    }

    fn make_room(&mut self, node_bytes: usize) -> Result<()> {
        make_room(&mut self.lexer.meter, &mut self.longest_node_bytes, node_bytes)
    }

    /// Marks `node` as invalid, or fails if the reader is not lenient or the token may have swallowed others.
    fn note_problem(&mut self, problem: Option<Error>) -> Result<()> {
        // An IRI that lacks its `>` runs to the end of the next one, perhaps past a new subject or predicate.
        let text = self.lexer.text.as_bytes();
        let may_go_on = |watch: &StructureWatch| !text.contains(&b'<') && !watch.hides_structure(text);
        match problem {
            Some(problem) if !self.lexer.watch.as_ref().is_some_and(may_go_on) => {
                return Err(self.lexer.position.error(problem));
            }
            problem => self.node.problem = problem.map(|problem| problem.to_string()),
        }
        Ok(())
    }

    /// Gives out the frame's subject and predicate, with the object that began at `position`.
    fn emit(&mut self, position: Position, object: Object) -> Result<()> {
        let object = match object {
            Object::Node => self.node.parts(),
            Object::Simple => TermParts::Simple(&self.literal),
            Object::Tagged => TermParts::Tagged { value: &self.literal, language: &self.node.text },
            Object::Typed => TermParts::Typed { value: &self.literal, datatype: &self.node.text },
        };
        let (Frame { subject, predicate, .. }, graph) =
            (&self.frame, self.graph.as_ref().and_then(Option::as_ref));
        let triple = [subject.parts(), predicate.parts(), object];
        let Some(held_back) = &mut self.held_back else {
            return self.lexer.meter.emit(triple, graph.map(Node::parts));
        };
        let mut nodes = [subject, predicate, &self.node].into_iter().chain(graph);
        if let Some(problem) = nodes.find_map(|node| node.problem.as_ref()) {
            return self.lexer.meter.leave_out(position.error(problem));
        }
        self.lexer.meter.hold(held_back_bytes(triple))?;
        triple.into_iter().for_each(|term| held_back.push_parts(term));
        Ok(())
    }

    /// Gives out the triples of a statement that has ended well, or forgets those of one that has not.
    fn release_held_back(&mut self, is_valid: bool) -> Result<()> {
        let Some(terms) = self.held_back.as_mut().map(std::mem::take) else { return Ok(()) };
        let graph = self.graph.as_ref().and_then(Option::as_ref).map(Node::parts);
        for first in (0..terms.len()).step_by(3) {
            let triple = [0, 1, 2].map(|offset| terms.get(first + offset).parts());
            if is_valid {
                self.lexer.meter.emit(triple, graph)?;
            }
            self.lexer.meter.release(held_back_bytes(triple));
        }
        Ok(())
    }

    /// Goes on after the end of the statement that began with `first` at `start` and failed with `error`, if that is safe.
    fn skip_statement(&mut self, start: Position, first: Token, error: Error) -> Result<()> {
        let (Error::Syntax { message, line, column }, Some(_)) = (&error, &self.held_back) else {
            return Err(error);
        };
        self.release_held_back(false)?;
        while !self.outer_frames.is_empty() {
            self.pop_frame();
        }
        let mut last_line = self.lexer.position.line;
        while !(self.is_at(b'}') && self.graph.is_some()) {
            // The document is cut off, or skipping would lose a graph's name or a directive. A closing brace outside
            // any graph means that the triples before it were taken for those of the default graph.
            let is_brace = self.is_at(b'{') || self.has_graphs && self.is_at(b'}');
            if self.lexer.token == Token::End || is_brace || first == Token::AtWord {
                return Err(error);
            }
            let is_dot = self.is_at(b'.');
            last_line = self.lexer.position.line;
            self.lexer.advance()?;
            // A dot in the middle of a line may be inside a literal whose quotes are wrong.
            if is_dot && self.lexer.begins_line() {
                break;
            }
        }
        let message = if last_line > start.line {
            format!("{message}, in the statement on lines {} to {last_line}", start.line)
        } else {
            message.clone()
        };
        if self.is_at(b'{') || self.lexer.watch.as_mut().is_some_and(StructureWatch::take) {
            // What was skipped may have been this graph's name, held a directive, or closed a string.
            return Err(error);
        }
        self.lexer.meter.leave_out(Position { line: *line, column: *column }.error(message))
    }

    fn is_at(&self, punctuation: u8) -> bool {
        self.lexer.token == Token::Punctuation(punctuation)
    }

    fn is_keyword(&self, keyword: &str) -> bool {
        self.lexer.token == Token::Word && self.lexer.text.eq_ignore_ascii_case(keyword)
    }

    fn take(&mut self, punctuation: u8) -> Result<bool> {
        if self.is_at(punctuation) { self.lexer.advance().map(|()| true) } else { Ok(false) }
    }

    fn require(&mut self, punctuation: u8) -> Result<()> {
        if self.take(punctuation)? {
            Ok(())
        } else {
            Err(self.expected(&format!("'{}'", char::from(punctuation))))
        }
    }

    fn expected(&self, what: &str) -> Error {
        self.lexer.position.error(match self.lexer.token {
            Token::Malformed(problem) | Token::Unclosed(problem) => problem.to_owned(),
            Token::End => format!("expected {what}, but the document ends"),
            Token::Punctuation(found) => format!("expected {what}, but found '{}'", char::from(found)),
            _ => format!("expected {what}, but found '{:.100}'", self.lexer.text),
        })
    }
}

/// How the parser's `node` and `literal` make up an object.
#[derive(Clone, Copy)]
enum Object {
    Node,
    Simple,
    /// `node` holds the language.
    Tagged,
    /// `node` holds the datatype.
    Typed,
}

/// Counts a node of this length before it is made. Buffers keep their size, so the longest so far is what counts.
#[inline]
fn make_room(meter: &mut Meter<'_>, longest_bytes: &mut usize, node_bytes: usize) -> Result<()> {
    if node_bytes > *longest_bytes {
        meter.hold(COPIES_OF_NODE * (node_bytes - std::mem::replace(longest_bytes, node_bytes)))?;
    }
    meter.work(node_bytes)
}

/// The list of them grows by doubling.
fn held_back_bytes(triple: [TermParts<'_>; 3]) -> usize {
    triple.iter().map(|term| 3 * (term.text_bytes() + size_of::<u32>())).sum()
}

//! The grammars of [Turtle](https://www.w3.org/TR/turtle/#sec-grammar-grammar) and
//! [TriG](https://www.w3.org/TR/trig/#sec-grammar).
//!
//! Each open bracket has a [`Frame`] on a stack, so memory follows the depth of the document and not its length.
//! A term is expanded and checked once, where it is written, in a buffer that is used again.
//!
//! A lenient reader leaves out each triple that has an invalid IRI or language tag. Any other error ends the reading,
//! since only a guess could tell where the bad statement begins and ends, and a wrong guess makes triples up.

mod lexer;

use std::collections::HashMap;
use std::fmt::Write;
use std::io::Read;

use hexad_model::{Error, Result, TermParts, rdf_1_2, resolve_iri};
use oxiri::Iri;
use oxrdf::NamedNodeRef;
use oxrdf::vocab::{rdf, xsd};

use self::lexer::{Lexer, Position, Token};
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
    /// Each namespace, and whether it is a valid IRI.
    prefixes: HashMap<String, (String, bool)>,
    /// `Some` inside braces, with `None` for those of the default graph.
    graph: Option<Option<Node>>,
    frame: Frame,
    outer_frames: Vec<Frame>,
    /// The node that was read last, and the text of the literal that was.
    node: Node,
    literal: String,
    longest_node_bytes: usize,
    blank_nodes: u64,
    /// Whether given out or left out.
    triples: u64,
    is_lenient: bool,
}

/// Reads Turtle, or with `has_graphs` TriG.
pub(crate) fn read(
    text: impl Read,
    base: Option<Iri<String>>,
    has_graphs: bool,
    meter: Meter<'_>,
) -> Result<()> {
    let mut parser = Parser {
        is_lenient: meter.is_lenient(),
        lexer: Lexer::new(text, meter)?,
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
        triples: 0,
    };
    while parser.lexer.token != Token::End || parser.graph.is_some() {
        if !parser.directive()? {
            parser.statement()?;
        }
    }
    parser.lexer.dump_marks.check_whole(parser.triples).map_err(Error::Invalid)
}

impl<R: Read> Parser<'_, R> {
    /// Reads a declaration of a prefix or a base, if one comes next.
    fn directive(&mut self) -> Result<bool> {
        let has_dot = self.lexer.token == Token::AtWord;
        let is = |name| if has_dot { self.lexer.text == name } else { self.is_keyword(name) };
        if is("version") {
            return Err(self.lexer.position.error(rdf_1_2::refusal("VERSION")));
        }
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
            (Some(prefix), problem) => {
                let name_bytes = ENTRY_BYTES + prefix.len();
                self.lexer.meter.hold(name_bytes + iri.len())?;
                if let Some((old, _)) = self.prefixes.insert(prefix, (iri, problem.is_none())) {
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
        }
        Ok(())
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
                let Some((namespace, is_valid)) = self.prefixes.get(prefix) else {
                    // Its declaration may be the damaged part, and may have been taken for something else.
                    let problem = format!("the prefix {prefix:.200}: has not been declared");
                    return Err(self.lexer.position.error(problem));
                };
                let bytes = namespace.len() + local.len();
                make_room(&mut self.lexer.meter, &mut self.longest_node_bytes, bytes)?;
                self.node.set([namespace, local], false);
                if !is_valid {
                    // The local name could make it valid, but not what was meant.
                    self.node.problem = Some(format!("the prefix {prefix:.200}: stands for an invalid IRI"));
                } else if !is_plain_iri(&self.node.text) {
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
        let may_have_swallowed = || self.lexer.token == Token::Iri && has_other_tokens(&self.lexer.text);
        match problem {
            Some(problem) if !self.is_lenient || may_have_swallowed() => {
                return Err(self.lexer.position.error(problem));
            }
            problem => self.node.problem = problem.map(|problem| problem.to_string()),
        }
        Ok(())
    }

    /// Gives out the frame's subject and predicate, with the object that began at `position`.
    fn emit(&mut self, position: Position, object: Object) -> Result<()> {
        self.triples += 1;
        let object = match object {
            Object::Node => self.node.parts(),
            Object::Simple => TermParts::Simple(&self.literal),
            Object::Tagged => TermParts::Tagged { value: &self.literal, language: &self.node.text },
            Object::Typed => TermParts::Typed { value: &self.literal, datatype: &self.node.text },
        };
        let (Frame { subject, predicate, .. }, graph) =
            (&self.frame, self.graph.as_ref().and_then(Option::as_ref));
        let triple = [subject.parts(), predicate.parts(), object];
        let mut nodes = [subject, predicate, &self.node].into_iter().chain(graph);
        match nodes.find_map(|node| node.problem.as_ref()) {
            Some(problem) => self.lexer.meter.leave_out(position.error(problem)),
            None => self.lexer.meter.emit(triple, graph.map(Node::parts)),
        }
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
            Token::Malformed(problem) => problem.to_owned(),
            Token::Rdf12(symbol) => rdf_1_2::refusal(symbol),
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

/// Whether an invalid IRI may be one that lacks its `>`. It then runs to the end of the next IRI, or to a `>` in a string
/// or a comment, perhaps past other triples.
fn has_other_tokens(iri: &str) -> bool {
    let has_word =
        |starts: &[char]| iri.split_ascii_whitespace().skip(1).any(|word| word.starts_with(starts));
    let has_open_string = |quote| has_word(&[quote]) && iri.matches(quote).count() % 2 == 1;
    iri.contains('<')
        || has_word(&[';', ',', '.', '#', '{', '}'])
        || has_open_string('"')
        || has_open_string('\'')
}

//! Finds where skipping the bad lines of N-Triples or N-Quads would make a statement up.
//!
//! That takes a statement of several lines, some of which are valid by themselves. A careless writer leaves the line
//! breaks of a literal unescaped; a line of N-Quads is wrapped after its subject; or the text is really TriG. Such a
//! statement may lie in any number of blocks, so one thread looks at them all, in order.

use hexad_model::{Error, Result};
use oxttl::NQuadsParser;

use crate::document::without_byte_order_marks;

/// What the lines so far have left open.
#[derive(Default)]
pub(crate) struct BrokenStatements {
    has_graphs: bool,
    literal: Option<OpenLiteral>,
    /// Whether the last line that was not empty held nothing but a subject.
    is_after_subject: bool,
    /// The line of a literal that is surely begun, if no quote has come since.
    unclosed_since: Option<u64>,
}

/// A literal that its first line seems not to close.
struct OpenLiteral {
    /// Whether that line may as well be a whole statement that lacks a quote or a dot.
    is_doubtful: bool,
    /// Whether a valid statement has come since.
    has_statement: bool,
}

impl BrokenStatements {
    /// `has_graphs` says that the text is N-Quads.
    pub fn new(has_graphs: bool) -> Self {
        Self { has_graphs, ..Self::default() }
    }

    /// Takes the next whole lines of the text, and fails at the first that shows such a statement.
    pub fn check(&mut self, text: &[u8], lines_before: u64) -> Result<()> {
        let (mut start, mut line) = (0, lines_before + 1);
        for end in memchr::memchr2_iter(b'\n', b'\r', text).chain([text.len()]) {
            self.check_line(without_byte_order_marks(&text[start..end]).trim_ascii(), line)
                .map_err(|message| Error::Syntax { message: message.into(), line, column: 1 })?;
            line += u64::from(text.get(end) == Some(&b'\n'));
            start = end + 1;
        }
        Ok(())
    }

    /// Fails if the text has ended inside a literal that holds a statement.
    pub fn check_end(&self) -> Result<()> {
        match (self.unclosed_since, &self.literal) {
            (Some(line), Some(OpenLiteral { has_statement: true, .. })) => Err(Error::Syntax {
                message: "this literal is never closed, so the statements after it may be its text; close it, or remove this line".into(),
                line,
                column: 1,
            }),
            _ => Ok(()),
        }
    }

    fn check_line(&mut self, line: &[u8], number: u64) -> Result<(), &'static str> {
        if line.is_empty() {
            return Ok(());
        }
        self.unclosed_since = self.unclosed_since.filter(|_| last_quote(line).is_none());
        if let Some(literal) = &self.literal
            && let Some(quote) = closing_quote(line, literal)
        {
            if literal.has_statement {
                return Err(
                    "this seems to end a literal whose lines look like statements; write its line breaks as \\n",
                );
            }
            // Otherwise it may be a line of prose, and the literal may go on.
            if quote.is_unpaired && is_statement(&[b"<e:s> <e:p> \"\"", quote.after].concat()) {
                self.literal = None;
            }
            return Ok(());
        }
        if self.is_after_subject
            && words(line).count() <= 4
            && is_statement(line)
            && last_quote(line).is_none()
        {
            return Err("this seems to be the rest of the line before it; join the two");
        }
        self.is_after_subject = self.has_graphs && is_node(line) && words(line).nth(1).is_none();
        match (literal_begun_by(line), &mut self.literal) {
            (Some(begun), _) => {
                self.unclosed_since = (!begun.is_doubtful && !may_be_whole(line)).then_some(number);
                self.literal = Some(begun);
            }
            (None, Some(literal)) => literal.has_statement = literal.has_statement || is_statement(line),
            (None, None) if begins_graph(line) => {
                return Err("this seems to begin a graph of TriG; use --format");
            }
            (None, None) => {}
        }
        Ok(())
    }
}

fn is_statement(line: &[u8]) -> bool {
    let quads: Result<Vec<_>, _> = NQuadsParser::new().for_slice(line).collect();
    quads.is_ok_and(|quads| !quads.is_empty())
}

fn words(line: &[u8]) -> impl Iterator<Item = &[u8]> {
    line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty())
}

fn is_node(word: &[u8]) -> bool {
    word.starts_with(b"_:") || word.starts_with(b"<") && word.contains(&b':')
}

/// Whether it begins with what could be a subject and a predicate.
fn begins_statement(line: &[u8]) -> bool {
    words(line).take(2).filter(|word| is_node(word)).count() == 2
}

/// Whether an invalid line is no damaged statement, but other text.
pub(crate) fn is_other_text(line: &[u8]) -> bool {
    let is_markup = line.trim_ascii_end().ends_with(b">") && memchr::memmem::find(line, b"</").is_some();
    is_markup || !words(line).any(|word| word.starts_with(b"<") || word.starts_with(b"_:"))
}

fn begins_graph(line: &[u8]) -> bool {
    let is_part_of_label = |word: &[u8]| is_node(word) || word.eq_ignore_ascii_case(b"graph");
    let Some(label) = line.strip_suffix(b"{") else { return false };
    (1..=2).contains(&words(label).count()) && words(label).all(is_part_of_label)
}

/// The last quote of a line that is not escaped. Turtle's `'''` counts as one, if there is no other.
struct LastQuote<'a> {
    before: &'a [u8],
    after: &'a [u8],
    /// A writer that does not escape line breaks may not escape quotes either, so this is only a hint.
    is_unpaired: bool,
}

fn last_quote(line: &[u8]) -> Option<LastQuote<'_>> {
    let is_escaped = |at: usize| line[..at].iter().rev().take_while(|&&byte| byte == b'\\').count() % 2 == 1;
    let double = memchr::memchr_iter(b'"', line).filter(|&at| !is_escaped(at)).map(|at| at..at + 1);
    let long = || memchr::memmem::find_iter(line, b"'''").map(|at| at..at + 3).enumerate().last();
    let (index, quote) = double.enumerate().last().or_else(long)?;
    Some(LastQuote { before: &line[..quote.start], after: &line[quote.end..], is_unpaired: index % 2 == 0 })
}

fn literal_begun_by(line: &[u8]) -> Option<OpenLiteral> {
    let quote = last_quote(line)?;
    let is_begun = match ends_statement(quote.after) {
        true => quote.is_unpaired && begins_statement(line),
        false => line.starts_with(b"\"") || words(line).next().is_some_and(is_node),
    };
    let is_doubtful = !quote.is_unpaired || line.ends_with(b" .");
    (is_begun && !is_statement(line)).then_some(OpenLiteral { is_doubtful, has_statement: false })
}

/// Whether a line with an unpaired quote has a dot at its end or before a comment, or has its first quote in an IRI.
fn may_be_whole(line: &[u8]) -> bool {
    let mut ends = memchr::memchr_iter(b'#', line).chain([line.len()]);
    let before_quote = line.iter().take_while(|&&byte| byte != b'"');
    ends.any(|end| line[..end].trim_ascii_end().ends_with(b"."))
        || before_quote.filter(|byte| b"<>".contains(byte)).last() == Some(&b'<')
}

/// The quote with which `line` may end the `literal`. A line that begins as a statement does is more likely to be a bad
/// one of its own, unless a whole one comes before that quote.
fn closing_quote<'a>(line: &'a [u8], literal: &OpenLiteral) -> Option<LastQuote<'a>> {
    last_quote(line).filter(|quote| ends_statement(quote.after)).filter(|quote| match quote.is_unpaired {
        true => !begins_statement(line) || is_statement(quote.before) && !is_statement(line),
        false => !literal.is_doubtful && !line.starts_with(b"#") && !words(line).next().is_some_and(is_node),
    })
}

/// Whether it could follow a literal's closing quote.
fn ends_statement(rest: &[u8]) -> bool {
    let has_dot = rest.ends_with(b".") || memchr::memmem::find(rest, b". #").is_some();
    has_dot && b" \t@^.".contains(&rest[0])
}

//! A shortcut for the plainest lines of N-Triples and N-Quads, which are nearly all of any large dump.
//!
//! It accepts only what is certainly valid and needs no unescaping, and allocates nothing. It never reports
//! an error: every other line goes to the library's parser, which stays the judge of the syntax.

use hexad_model::TermParts;
use oxrdf::vocab::rdf;

/// The ASCII characters that [RFC 3987](https://www.rfc-editor.org/rfc/rfc3987#section-2.2) allows in a host.
const HOST: u8 = 1;
/// And those that it allows in a path, a query and a fragment alike.
const PATH: u8 = 2;
const SCHEME: u8 = 4;

const CLASSES: [u8; 256] = {
    let mut classes = [0; 256];
    let mut byte = 0u8;
    while byte < 128 {
        classes[byte as usize] = match byte {
            b'a'..=b'z' | b'A'..=b'Z' | b'0'..=b'9' | b'+' | b'-' | b'.' => SCHEME | HOST | PATH,
            b'_' | b'~' | b'!' | b'$' | b'&' | b'\'' | b'(' | b')' | b'*' | b',' | b';' | b'=' => HOST | PATH,
            b':' | b'@' | b'/' | b'?' => PATH,
            _ => 0,
        };
        byte += 1;
    }
    classes
};

pub(crate) struct PlainLine<'a> {
    pub triple: [TermParts<'a>; 3],
    pub graph: Option<TermParts<'a>>,
}

/// `line` has no line feed. `None` says nothing about whether it is valid.
pub(crate) fn parse(line: &str) -> Option<PlainLine<'_>> {
    let mut cursor = Cursor { line, position: 0 };
    let subject = cursor.node()?;
    let predicate = TermParts::Iri(cursor.after_spaces().iri()?);
    let object = if cursor.after_spaces().take(b'"') { cursor.literal()? } else { cursor.node()? };
    let graph = if cursor.after_spaces().peek() == b'.' { None } else { Some(cursor.node()?) };
    let is_end = matches!(cursor.after_spaces().rest(), b"." | b".\r");
    is_end.then_some(PlainLine { triple: [subject, predicate, object], graph })
}

/// Whether `text` is certainly a valid IRI. `false` says nothing.
pub(crate) fn is_plain_iri(text: &str) -> bool {
    Cursor { line: text, position: 0 }.bare_iri().is_some_and(|iri| iri.len() == text.len())
}

struct Cursor<'a> {
    line: &'a str,
    position: usize,
}

impl<'a> Cursor<'a> {
    fn node(&mut self) -> Option<TermParts<'a>> {
        if !self.take(b'_') {
            return self.iri().map(TermParts::Iri);
        }
        self.take(b':').then_some(())?;
        let label = self.word(|byte| byte.is_ascii_alphanumeric() || byte == b'_')?;
        Some(TermParts::Blank(label))
    }

    /// After the opening quote.
    fn literal(&mut self) -> Option<TermParts<'a>> {
        let start = self.position;
        self.position += memchr::memchr3(b'"', b'\\', b'\r', self.rest())?;
        let value = &self.line[start..self.position];
        self.take(b'"').then_some(())?;
        if self.take(b'@') {
            let language =
                self.word(|byte| byte.is_ascii_lowercase()).filter(|tag| matches!(tag.len(), 2 | 3))?;
            return Some(TermParts::Tagged { value, language });
        }
        if !self.take(b'^') {
            return Some(TermParts::Simple(value));
        }
        self.take(b'^').then_some(())?;
        let datatype = self.iri().filter(|iri| *iri != rdf::LANG_STRING.as_str())?;
        Some(TermParts::Typed { value, datatype })
    }

    fn iri(&mut self) -> Option<&'a str> {
        self.take(b'<').then_some(())?;
        let iri = self.bare_iri()?;
        self.take(b'>').then_some(iri)
    }

    /// An absolute IRI in ASCII, without a user or a port. It ends before `>`, or with the text.
    fn bare_iri(&mut self) -> Option<&'a str> {
        self.peek().is_ascii_alphabetic().then_some(())?;
        let start = self.position;
        self.skip_class(SCHEME);
        self.take(b':').then_some(())?;
        if self.take(b'/') && self.take(b'/') {
            self.skip_class(HOST);
            matches!(self.peek(), b'/' | b'?' | b'#' | b'>').then_some(())?;
        }
        let mut has_fragment = false;
        loop {
            self.skip_class(PATH);
            match self.rest() {
                [] | [b'>', ..] => return Some(&self.line[start..self.position]),
                [b'#', ..] if !has_fragment => has_fragment = true,
                [b'%', high, low, ..] if high.is_ascii_hexdigit() && low.is_ascii_hexdigit() => {}
                _ => return None,
            }
            self.position += 1;
        }
    }

    /// One or more such characters, with a space after them.
    fn word(&mut self, is_part: impl Fn(u8) -> bool) -> Option<&'a str> {
        let start = self.position;
        self.skip(is_part);
        (self.position > start && is_space(self.peek())).then(|| &self.line[start..self.position])
    }

    fn after_spaces(&mut self) -> &mut Self {
        self.skip(is_space);
        self
    }

    fn skip_class(&mut self, class: u8) {
        self.skip(|byte| CLASSES[usize::from(byte)] & class != 0);
    }

    fn skip(&mut self, is_skipped: impl Fn(u8) -> bool) {
        let rest = self.rest();
        self.position += rest.iter().position(|&byte| !is_skipped(byte)).unwrap_or(rest.len());
    }

    fn take(&mut self, byte: u8) -> bool {
        let is_next = self.peek() == byte;
        self.position += usize::from(is_next);
        is_next
    }

    /// A line feed at the end.
    fn peek(&self) -> u8 {
        self.rest().first().copied().unwrap_or(b'\n')
    }

    fn rest(&self) -> &'a [u8] {
        &self.line.as_bytes()[self.position..]
    }
}

fn is_space(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t')
}

#[cfg(test)]
mod tests {
    use hexad_model::Term;
    use oxrdf::GraphName;
    use oxrdfio::{RdfFormat, RdfParser};
    use proptest::prelude::*;

    use super::*;

    const LINES: [&str; 6] = [
        "<http://a.org/s?q=%2F#f> <urn:p> <mailto:a@b> .",
        "_:b1 <a://h> _:_2 <urn:g> .",
        "<a:/s>\t<a:p> \"größer\"@de _:g .\r",
        "<a:s> <a:p> \"1\"^^<http://www.w3.org/2001/XMLSchema#string>.",
        "<a:s><a:p>\"\"<a:g>.",
        "<a:s> <a:p> \"x\"^^<http://www.w3.org/1999/02/22-rdf-syntax-ns#langStrin> .",
    ];

    fn agrees_with_the_library(line: &str) -> bool {
        let Some(PlainLine { triple, graph }) = parse(line) else { return false };
        let quads: Result<Vec<_>, _> = RdfParser::from_format(RdfFormat::NQuads).for_slice(line).collect();
        let [quad] = &quads.unwrap_or_else(|error| panic!("{line:?}: {error}"))[..] else {
            panic!("{line:?}")
        };
        let expected =
            [Term::from_rdf(&quad.subject), Term::from_rdf(&quad.predicate), Term::from_rdf(&quad.object)];
        assert_eq!(triple.map(Term::new), expected, "{line:?}");
        let expected = match &quad.graph_name {
            GraphName::NamedNode(iri) => Some(Term::from_rdf(iri)),
            GraphName::BlankNode(blank) => Some(Term::from_rdf(blank)),
            GraphName::DefaultGraph => None,
        };
        assert_eq!(graph.map(Term::new), expected, "{line:?}");
        true
    }

    fn edit(line: &mut Vec<char>, position: usize, removed: usize, added: Option<char>) {
        line.splice(position..line.len().min(position + removed), added);
    }

    fn characters() -> Vec<char> {
        (0..128).map(char::from).filter(|&character| character != '\n').chain(['é', '\u{e000}']).collect()
    }

    #[test]
    fn plain_lines_and_all_that_are_one_edit_away_mean_what_the_library_says() {
        for line in LINES {
            assert!(agrees_with_the_library(line), "{line:?} is plain");
            for position in 0..=line.chars().count() {
                for added in characters().into_iter().map(Some).chain([None]) {
                    for removed in [0, 1] {
                        let mut edited: Vec<char> = line.chars().collect();
                        edit(&mut edited, position, removed, added);
                        agrees_with_the_library(&String::from_iter(edited));
                    }
                }
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn so_do_those_that_are_further_away(
            line in prop::sample::select(&LINES[..]),
            edits in prop::collection::vec(
                (any::<prop::sample::Index>(), 0usize..3, prop::option::of(prop::sample::select(characters()))),
                2..5,
            ),
        ) {
            let mut edited: Vec<char> = line.chars().collect();
            for (position, removed, added) in edits {
                let position = position.index(edited.len() + 1);
                edit(&mut edited, position, removed, added);
            }
            agrees_with_the_library(&String::from_iter(edited));
        }
    }
}

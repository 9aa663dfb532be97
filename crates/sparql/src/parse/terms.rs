//! `BASE` and `PREFIX`, and the IRIs, literals and variables that tokens stand for.

use std::borrow::Cow;

use hexad_model::{Result, TermParts, resolve_iri};
use oxiri::{Iri, IriParseError};
use oxrdf::vocab::xsd;
use oxrdf::{Literal, NamedNode, TermRef, Variable};
use spargebra::term::NamedNodePattern;

use super::limits::NODE_BYTES;
use super::token::{Kind, Token, code_point};
use super::{Parser, magic, options};

impl<'a> Parser<'a, '_> {
    /// Reads any declarations that come next.
    pub(super) fn prologue(&mut self) -> Result<()> {
        loop {
            let prefix = if self.tokens.take("PREFIX")? {
                let token = self.tokens.expect(Kind::PrefixedName, "a prefix")?;
                if let Some(refusal) = options::refusal_of_prefix(token.text) {
                    return Err(self.tokens.error(token.at, refusal));
                }
                let name = token.text.split_once(':').filter(|(_, local)| local.is_empty());
                Some(name.ok_or_else(|| self.tokens.error(token.at, "a prefix ends at its first colon"))?.0)
            } else if self.tokens.take("BASE")? {
                None
            } else {
                return Ok(());
            };
            let token = self.tokens.expect(Kind::Iri, "an IRI in angle brackets")?;
            let iri = self.iri_of(token)?.into_string();
            self.limits.spend(NODE_BYTES)?;
            match prefix {
                Some(prefix) => drop(self.prefixes.insert(prefix, iri)),
                None => self.base = Some(Iri::parse_unchecked(iri)),
            }
        }
    }

    pub(super) fn variable(&mut self) -> Result<Variable> {
        let token = self.tokens.expect(Kind::Variable, "a variable")?;
        self.variable_of(token)
    }

    pub(super) fn variable_of(&mut self, token: Token<'a>) -> Result<Variable> {
        let name = &token.text[1..];
        self.variable_positions.entry(name).or_insert(token.at);
        self.limits.spend(NODE_BYTES + name.len())?;
        Ok(Variable::new_unchecked(name))
    }

    pub(super) fn variable_or_iri(&mut self) -> Result<NamedNodePattern> {
        match self.tokens.next()? {
            token if token.kind == Kind::Variable => Ok(self.variable_of(token)?.into()),
            token if token.is_iri() => Ok(self.iri_of(token)?.into()),
            token => Err(self.tokens.unexpected(token, "a variable or an IRI")),
        }
    }

    pub(super) fn iri(&mut self) -> Result<NamedNode> {
        let token = self.tokens.next()?;
        self.iri_of(token)
    }

    pub(super) fn iri_of(&mut self, token: Token<'a>) -> Result<NamedNode> {
        let fail =
            |why: &dyn std::fmt::Display| self.tokens.error(token.at, format!("{}: {why}", token.describe()));
        let iri = match token.kind {
            Kind::Iri => {
                let written = unescape(&token.text[1..token.text.len() - 1], false)
                    .ok_or_else(|| fail(&"bad escape"))?;
                self.limits.spend(written.len())?;
                // An absolute IRI stays as it is written, dot segments and all.
                match (parse_iri(written.as_ref().to_owned()), &self.base) {
                    (Err(_), Some(base)) => {
                        self.limits.spend(base.len())?;
                        resolve_iri(base, &written).map(NamedNode::from)
                    }
                    (parsed, _) => parsed,
                }
            }
            Kind::PrefixedName => {
                let (prefix, local) = token.text.split_once(':').unwrap_or_default();
                let namespace = self.prefixes.get(prefix).ok_or_else(|| match magic::store_of_prefix(prefix) {
                    Some(store) => fail(&format_args!(
                        "the prefix is not declared, and {store}'s magic predicates and functions are not supported"
                    )),
                    None => fail(&"the prefix is not declared; add a PREFIX line, or store it with `hexad prefix set`"),
                })?;
                self.limits.spend(namespace.len() + local.len())?;
                let mut iri = String::with_capacity(namespace.len() + local.len());
                iri.push_str(namespace);
                iri.extend(local.split('\\'));
                parse_iri(iri)
            }
            _ => return Err(self.tokens.unexpected(token, "an IRI")),
        };
        iri.map_err(|error| fail(&error))
    }

    /// The literal that begins with `token`, with its language or datatype. If none does, the error says that
    /// `expected` was.
    pub(super) fn literal_of(&mut self, token: Token<'a>, expected: &str) -> Result<Literal> {
        self.limits.spend(token.text.len())?;
        let datatype = match token.kind {
            Kind::Integer => xsd::INTEGER,
            Kind::Decimal => xsd::DECIMAL,
            Kind::Double => xsd::DOUBLE,
            Kind::Word if token.is_any(&["true", "false"]) => return Ok(token.is("true").into()),
            Kind::String => return self.quoted_literal(token),
            _ => return Err(self.tokens.unexpected(token, expected)),
        };
        self.limits.spend(datatype.as_str().len())?;
        Ok(Literal::new_typed_literal(token.text, datatype))
    }

    fn quoted_literal(&mut self, token: Token<'a>) -> Result<Literal> {
        let value = self.string_of(token)?;
        let literal = if self.tokens.take("^^")? {
            Literal::new_typed_literal(value, self.iri()?)
        } else if self.tokens.peek()?.kind == Kind::Language {
            let tag = self.tokens.next()?;
            self.limits.spend(tag.text.len())?;
            Literal::new_language_tagged_literal_unchecked(value, tag.text[1..].to_ascii_lowercase())
        } else {
            return Ok(Literal::new_simple_literal(value));
        };
        let term = TermParts::from(TermRef::from(&literal));
        term.check().map_err(|error| self.tokens.error(token.at, error.to_string()))?;
        Ok(literal)
    }

    /// What is between the quotes of a string token.
    pub(super) fn string_of(&self, token: Token<'a>) -> Result<Cow<'a, str>> {
        let is_long = token.text.starts_with("\"\"\"") || token.text.starts_with("'''");
        let quotes = if is_long { 3 } else { 1 };
        unescape(&token.text[quotes..token.text.len() - quotes], true)
            .ok_or_else(|| self.tokens.error(token.at, "this string has a bad escape"))
    }
}

fn parse_iri(text: String) -> Result<NamedNode, IriParseError> {
    if is_plain_web_iri(&text) {
        return Ok(NamedNode::new_unchecked(text));
    }
    Iri::parse(text).map(NamedNode::from)
}

/// Whether `text` is a host, a path and perhaps a fragment, all of [unreserved](https://www.rfc-editor.org/rfc/rfc3986#section-2.3)
/// characters. Most IRIs are, and all of these are valid. The whole grammar takes longer than the rest of parsing.
fn is_plain_web_iri(text: &str) -> bool {
    let Some(rest) = text.strip_prefix("http://").or_else(|| text.strip_prefix("https://")) else {
        return false;
    };
    // Without a branch, so that the compiler tests many bytes at once.
    let is_plain = |part: &str| {
        part.bytes().fold(true, |is_plain, byte| {
            let is_letter = (byte | 0x20).is_ascii_lowercase();
            // From `-` to `9` are also `.` and `/`.
            is_plain & (is_letter | (b'-'..=b'9').contains(&byte) | (byte == b'_') | (byte == b'~'))
        })
    };
    is_plain(rest)
        || rest.rsplit_once('#').is_some_and(|(path, fragment)| is_plain(path) && is_plain(fragment))
}

fn unescape(mut rest: &str, is_string: bool) -> Option<Cow<'_, str>> {
    let mut unescaped = String::new();
    while let Some((before, after)) = rest.split_once('\\') {
        let (character, bytes) = match after.chars().next()? {
            'u' | 'U' => {
                code_point(&rest[before.len()..]).map(|(character, bytes)| (character, bytes - 1))?
            }
            _ if !is_string => return None,
            't' => ('\t', 1),
            'b' => ('\u{8}', 1),
            'n' => ('\n', 1),
            'r' => ('\r', 1),
            'f' => ('\u{C}', 1),
            same @ ('"' | '\'' | '\\') => (same, 1),
            _ => return None,
        };
        unescaped.push_str(before);
        unescaped.push(character);
        rest = &after[bytes..];
    }
    Some(if unescaped.is_empty() { rest.into() } else { (unescaped + rest).into() })
}

#[test]
fn the_short_cut_for_plain_iris_agrees_with_the_whole_grammar() {
    let characters = || ('\0'..='\u{A1}').chain(['\u{FFFF}']);
    for start in ["http:/", "http://", "https://a.b", "http://a/b", "http://a/b#c"] {
        for (first, second) in characters().flat_map(|first| characters().map(move |it| (first, it))) {
            let text = format!("{start}{first}{second}");
            assert_eq!(parse_iri(text.clone()).ok(), NamedNode::new(&text).ok(), "{text:?}");
        }
    }
    assert!(is_plain_web_iri("http://www.w3.org/1999/02/22-rdf-syntax-ns#type"));
}

//! `BASE` and `PREFIX`, and the terms that tokens stand for under them.

use std::borrow::Cow;

use hexad_model::{Error, Result};
use oxilangtag::LanguageTag;
use oxiri::Iri;
use oxrdf::vocab::xsd;
use oxrdf::{Literal, NamedNode};
use rustc_hash::FxHashMap;

use super::cost::Allowance;
use super::token::{Kind, Token, Tokens};

pub(super) struct Prologue {
    pub base: Option<Iri<String>>,
    prefixes: FxHashMap<String, String>,
}

impl Prologue {
    pub fn new(base: Option<&str>) -> Result<Self> {
        let base = base.map(|base| Iri::parse(base.to_owned())).transpose();
        let base = base.map_err(|error| Error::Invalid(format!("the base IRI is invalid: {error}")))?;
        Ok(Self { base, prefixes: FxHashMap::default() })
    }

    /// Reads any declarations that come next.
    pub fn read(&mut self, tokens: &mut Tokens<'_>, allowance: &mut Allowance<'_>) -> Result<()> {
        loop {
            let prefix = if tokens.take("PREFIX")? {
                let token = tokens.expect(Kind::PrefixedName, "a prefix")?;
                let name = token.text.split_once(':').filter(|(_, local)| local.is_empty());
                Some(name.ok_or_else(|| tokens.error(token.at, "a prefix ends at its first colon"))?.0)
            } else if tokens.take("BASE")? {
                None
            } else {
                return Ok(());
            };
            let token = tokens.expect(Kind::Iri, "an IRI in angle brackets")?;
            let iri = self.iri(token, tokens)?.into_string();
            allowance.spend(iri.len() + 2 * size_of::<(String, String)>())?;
            match prefix {
                Some(prefix) => drop(self.prefixes.insert(prefix.to_owned(), iri)),
                None => self.base = Some(Iri::parse_unchecked(iri)),
            }
        }
    }

    pub fn iri(&self, token: Token<'_>, tokens: &Tokens<'_>) -> Result<NamedNode> {
        let fail =
            |why: &dyn std::fmt::Display| tokens.error(token.at, format!("{}: {why}", token.describe()));
        let iri = match (token.kind, &self.base) {
            (Kind::Iri, base) => {
                let written = unescape(&token.text[1..token.text.len() - 1], false)
                    .ok_or_else(|| fail(&"bad escape"))?;
                // An absolute IRI stays as it is written, dot segments and all.
                Iri::parse(written.as_ref().to_owned())
                    .or_else(|error| base.as_ref().map_or(Err(error), |base| base.resolve(&written)))
            }
            (Kind::PrefixedName, _) => {
                let (prefix, local) = token.text.split_once(':').unwrap_or_default();
                let namespace =
                    self.prefixes.get(prefix).ok_or_else(|| fail(&"the prefix is not declared"))?;
                let mut iri = String::with_capacity(namespace.len() + local.len());
                iri.push_str(namespace);
                iri.extend(local.split('\\'));
                Iri::parse(iri)
            }
            _ => return Err(fail(&"expected an IRI")),
        };
        iri.map(NamedNode::from).map_err(|error| fail(&error))
    }

    /// The literal that begins with `token`, if one does. Reads its language or datatype too.
    pub fn literal(&self, token: Token<'_>, tokens: &mut Tokens<'_>) -> Result<Option<Literal>> {
        Ok(Some(match token.kind {
            Kind::Integer => Literal::new_typed_literal(token.text, xsd::INTEGER),
            Kind::Decimal => Literal::new_typed_literal(token.text, xsd::DECIMAL),
            Kind::Double => Literal::new_typed_literal(token.text, xsd::DOUBLE),
            Kind::Word if token.is_any(&["true", "false"]) => token.is("true").into(),
            Kind::String => {
                let is_long = token.text.starts_with("\"\"\"") || token.text.starts_with("'''");
                let quotes = if is_long { 3 } else { 1 };
                let value = unescape(&token.text[quotes..token.text.len() - quotes], true);
                let value = value.ok_or_else(|| tokens.error(token.at, "this string has a bad escape"))?;
                if tokens.take("^^")? {
                    Literal::new_typed_literal(value, self.iri(tokens.next()?, tokens)?)
                } else if tokens.peek()?.kind == Kind::Language {
                    let tag = tokens.next()?;
                    let language = LanguageTag::parse(tag.text[1..].to_ascii_lowercase());
                    let language = language
                        .map_err(|error| tokens.error(tag.at, format!("bad language tag: {error}")))?;
                    Literal::new_language_tagged_literal_unchecked(value, language.into_inner())
                } else {
                    Literal::new_simple_literal(value)
                }
            }
            _ => return Ok(None),
        }))
    }
}

fn unescape(mut rest: &str, is_string: bool) -> Option<Cow<'_, str>> {
    let mut unescaped = String::new();
    while let Some((before, after)) = rest.split_once('\\') {
        let code_point = |digits: usize| {
            let hex = after.get(1..=digits).filter(|hex| !hex.starts_with('+'))?;
            Some((char::from_u32(u32::from_str_radix(hex, 16).ok()?)?, digits + 1))
        };
        let (character, bytes) = match after.chars().next()? {
            'u' => code_point(4)?,
            'U' => code_point(8)?,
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

//! Prefixes that a request uses without declaring them.

use std::collections::HashSet;

use hexad_model::{Error, Result, TermParts};

use super::token::{Kind, Tokens, bare_escapes, without_bare_escapes};

/// A line that declares the prefixes which a request lacks, and goes before its text.
pub struct Declarations(String);

/// The prefixes that `text` uses before it declares them, up to its first invalid token, and at most `count_max`.
pub fn undeclared_prefixes(text: &str, count_max: usize) -> Vec<String> {
    let unescaped = bare_escapes(text).next().map(|_| without_bare_escapes(text));
    let text = unescaped.as_deref().unwrap_or(text);
    let (mut tokens, mut seen, mut undeclared) = (Tokens::new(text), HashSet::new(), Vec::new());
    let mut is_declaration = false;
    while let Some(token) = tokens.next().ok().filter(|it| it.kind != Kind::End && seen.len() < count_max) {
        if token.kind == Kind::PrefixedName
            && let Some((prefix, _)) = token.text.split_once(':')
            && seen.insert(prefix)
            && !is_declaration
        {
            undeclared.push(prefix.into());
        }
        is_declaration = token.is("PREFIX");
    }
    undeclared
}

/// The name and the IRI of each prefix that is declared at the start of `text`, if that IRI is absolute as it is written.
pub fn declared_prefixes(text: &str) -> Vec<(&str, &str)> {
    let mut tokens = Tokens::new(text);
    let mut next = || tokens.next().ok().filter(|token| token.kind != Kind::End);
    let mut declared = Vec::new();
    while let Some((keyword, first)) = next().zip(next()) {
        if keyword.is("BASE") {
            continue;
        }
        let name = first.text.strip_suffix(':').filter(|_| keyword.is("PREFIX"));
        let iri = next().and_then(|iri| iri.text.strip_prefix('<')?.strip_suffix('>'));
        let Some((name, iri)) = name.zip(iri) else { break };
        if check_prefix_name(name).is_ok() && TermParts::Iri(iri).check().is_ok() {
            declared.push((name, iri));
        }
    }
    declared
}

impl Declarations {
    /// Each prefix comes with a valid IRI.
    pub fn new<'a>(prefixes: impl IntoIterator<Item = (&'a str, &'a str)>) -> Self {
        Self(prefixes.into_iter().map(|(name, iri)| format!("PREFIX {name}: <{iri}> ")).collect())
    }

    /// Gives `parse` the text after these declarations. Its errors name places in the text as it was.
    pub fn parse<T>(&self, mut text: String, parse: impl FnOnce(&str) -> Result<T>) -> Result<T> {
        let start = text.len() - text.trim_start_matches('\u{FEFF}').len();
        text.replace_range(..start, &format!("{}\n", self.0));
        parse(&text).map_err(|error| match error {
            Error::Syntax { message, line, column } => Error::Syntax { message, line: line - 1, column },
            other => other,
        })
    }
}

/// Fails unless `name:` is how a request would spell a prefix.
pub fn check_prefix_name(name: &str) -> Result<()> {
    let text = format!("{name}:");
    match Tokens::new(&text).next() {
        Ok(token) if token.kind == Kind::PrefixedName && token.text == text && !name.contains(':') => Ok(()),
        _ => Err(Error::Invalid(format!(
            "{name:?} cannot be a prefix: one begins with a letter, and goes on with letters, digits and -_."
        ))),
    }
}

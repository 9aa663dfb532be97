//! Reads [SPARQL JSON results](https://www.w3.org/TR/sparql11-results-json/) row by row, without the
//! library that the engine writes them with.

use std::borrow::Cow;
use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::value::RawValue;
use smallvec::SmallVec;

use super::Row;
use crate::graph::{Value, XSD};

/// How numbers in an answer are compared.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Numbers {
    /// As terms: the spelling and the datatype must be those that were stored.
    Exact,
    /// For stores that keep only the value, and return `xsd:int` for `xsd:integer` or pad a decimal.
    ByValue,
}

#[derive(Deserialize)]
struct Document<'a> {
    head: Head,
    #[serde(borrow)]
    results: Results<'a>,
}

#[derive(Deserialize)]
struct AskDocument {
    boolean: bool,
}

#[derive(Deserialize)]
struct Head {
    vars: Vec<String>,
}

#[derive(Deserialize)]
struct Results<'a> {
    #[serde(borrow)]
    bindings: Vec<&'a RawValue>,
}

/// Borrows from the document unless it has escapes, which a bare `Cow` inside an `Option` would not.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

#[derive(Deserialize)]
struct Term<'a> {
    #[serde(rename = "type")]
    kind: &'a str,
    #[serde(borrow)]
    value: Text<'a>,
    #[serde(rename = "xml:lang")]
    language: Option<&'a str>,
    #[serde(borrow)]
    datatype: Option<Text<'a>>,
}

impl Term<'_> {
    fn datatype(&self) -> Option<&str> {
        self.datatype.as_ref()?.0.strip_prefix(XSD)
    }

    fn respell_number(&mut self) -> Result<()> {
        let (spelling, datatype) = match self.datatype() {
            Some("int" | "long") => (self.value.0.to_string(), "integer"),
            Some("decimal" | "double") => (format!("{:.3}", self.value.0.parse::<f64>()?), "decimal"),
            _ => return Ok(()),
        };
        self.value = Text(spelling.into());
        self.datatype = Some(Text(format!("{XSD}{datatype}").into()));
        Ok(())
    }

    fn value(&self) -> Result<Value<'_>> {
        let text = &*self.value.0;
        // "typed-literal" is from the format's draft, and Virtuoso still writes it.
        Ok(match (self.kind, self.language, &self.datatype) {
            ("uri", None, None) => Value::Iri(text),
            ("literal", Some(language), _) => Value::Tagged(text, language),
            ("literal", None, None) => Value::Text(text),
            ("literal" | "typed-literal", None, Some(_)) => match self.datatype() {
                Some("string") => Value::Text(text),
                Some(datatype) => Value::Typed(text, datatype),
                None => bail!("{text:?} has a datatype that is not in the graph"),
            },
            (kind, ..) => bail!("{text:?}, of type {kind:?}, is not a term of the graph"),
        })
    }
}

/// With no `columns` it reads the answer to an `ASK`, which counts as one empty row if it is true.
pub fn read_rows(json: &[u8], columns: &[&str], numbers: Numbers, emit: &mut dyn FnMut(&Row)) -> Result<()> {
    if columns.is_empty() {
        let document: AskDocument = serde_json::from_slice(json).context("not the answer to an ASK")?;
        if document.boolean {
            emit(&[]);
        }
        return Ok(());
    }
    let document: Document = serde_json::from_slice(json).context("not SPARQL JSON results")?;
    ensure!(document.head.vars == columns, "the columns are {:?}", document.head.vars);
    for binding in document.results.bindings {
        let mut terms: BTreeMap<&str, Term> = serde_json::from_str(binding.get())?;
        ensure!(terms.keys().all(|name| columns.contains(name)), "a row has a column of its own: {binding}");
        if numbers == Numbers::ByValue {
            terms.values_mut().try_for_each(Term::respell_number)?;
        }
        let values = columns.iter().map(|name| terms.get(name).map(Term::value).transpose());
        emit(&values.collect::<Result<SmallVec<[_; 6]>>>()?);
    }
    Ok(())
}

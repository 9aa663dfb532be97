//! Reads solutions in the [SPARQL results JSON format](https://www.w3.org/TR/sparql11-results-json/), one at a time.
//!
//! Endpoints write the members in any order, and add their own, which the `sparesults` crate refuses.

use std::fmt;
use std::io::{BufReader, Read};

use hexad_model::{Error, Result};
use oxrdf::vocab::rdf;
use oxrdf::{BlankNode, Literal, NamedNode, Term};
use serde::de::{DeserializeSeed, Error as _, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Gives `on_solution` the values of the variables `names` in each solution, and whether the head came before it. It
/// must check that the terms are valid.
///
/// On an error, the solutions that it has been given are not the whole answer.
pub(super) fn read_json_solutions(
    mut document: impl Read,
    names: &[String],
    on_solution: impl FnMut(&[Option<Term>], bool) -> Result<()>,
) -> Result<()> {
    fn invalid(error: impl ToString) -> Error {
        Error::Invalid(error.to_string())
    }
    let mut start = Vec::new();
    document.by_ref().take(BYTE_ORDER_MARK.len() as u64).read_to_end(&mut start).map_err(invalid)?;
    let text = start.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&start).chain(document);
    let mut json = serde_json::Deserializer::from_reader(BufReader::new(text));
    let mut answer = Answer { names, on_solution, has_head: false, has_bindings: false };
    Level::Document.of(&mut answer).deserialize(&mut json).and_then(|()| json.end()).map_err(invalid)?;
    if answer.has_head && answer.has_bindings { Ok(()) } else { Err(invalid("it sent no table of results")) }
}

struct Answer<'a, F> {
    names: &'a [String],
    on_solution: F,
    has_head: bool,
    has_bindings: bool,
}

/// The values that enclose each other in an answer, outermost first.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Level {
    Document,
    Results,
    Bindings,
    Solution,
}

impl Level {
    fn of<'r, 'a, F>(self, answer: &'r mut Answer<'a, F>) -> Part<'r, 'a, F> {
        Part { level: self, answer }
    }
}

/// Reads one value of an answer.
struct Part<'r, 'a, F> {
    level: Level,
    answer: &'r mut Answer<'a, F>,
}

impl<'de, F: FnMut(&[Option<Term>], bool) -> Result<()>> DeserializeSeed<'de> for Part<'_, '_, F> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<(), D::Error> {
        if self.level == Level::Bindings { json.deserialize_seq(self) } else { json.deserialize_map(self) }
    }
}

impl<'de, F: FnMut(&[Option<Term>], bool) -> Result<()>> Visitor<'de> for Part<'_, '_, F> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if self.level == Level::Bindings { "an array of solutions" } else { "an object" })
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut solutions: A) -> Result<(), A::Error> {
        if std::mem::replace(&mut self.answer.has_bindings, true) {
            return Err(A::Error::duplicate_field("bindings"));
        }
        while solutions.next_element_seed(Level::Solution.of(self.answer))?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        let Self { level, answer } = self;
        if level == Level::Solution {
            let solution = read_solution(members, answer.names)?;
            return (answer.on_solution)(&solution, answer.has_head).map_err(A::Error::custom);
        }
        while let Some(name) = members.next_key::<String>()? {
            match (level, name.as_str()) {
                (Level::Document, "results") => members.next_value_seed(Level::Results.of(answer))?,
                (Level::Results, "bindings") => members.next_value_seed(Level::Bindings.of(answer))?,
                // An endpoint that fails after it has sent its status can say so only in the body.
                (_, "error") => {
                    if members.next_value::<Option<IgnoredAny>>()?.is_some() {
                        return Err(A::Error::custom("its answer reports an error"));
                    }
                }
                _ => {
                    members.next_value::<IgnoredAny>()?;
                    answer.has_head |= level == Level::Document && name == "head";
                }
            }
        }
        Ok(())
    }
}

fn read_solution<'de, A: MapAccess<'de>>(
    mut members: A,
    names: &[String],
) -> Result<Vec<Option<Term>>, A::Error> {
    let mut solution = vec![None; names.len()];
    while let Some((name, term)) = members.next_entry::<String, JsonTerm>()? {
        if let Some(column) = names.iter().position(|wanted| *wanted == name) {
            solution[column] = Some(term.into_term().map_err(A::Error::custom)?);
        }
    }
    Ok(solution)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonTerm {
    #[serde(rename = "type")]
    kind: String,
    value: String,
    #[serde(rename = "xml:lang")]
    language: Option<String>,
    datatype: Option<String>,
}

impl JsonTerm {
    fn into_term(self) -> Result<Term, &'static str> {
        let Self { kind, value, language, datatype } = self;
        let datatype = datatype.map(NamedNode::new_unchecked);
        Ok(match (kind.as_str(), language.filter(|tag| !tag.is_empty())) {
            ("uri", _) => NamedNode::new_unchecked(value).into(),
            ("bnode", _) => BlankNode::new_unchecked(value).into(),
            ("literal" | "typed-literal", Some(tag)) => {
                if datatype.is_some_and(|datatype| datatype != rdf::LANG_STRING) {
                    return Err("a literal has both a language and another datatype");
                }
                Literal::new_language_tagged_literal_unchecked(value, tag.to_ascii_lowercase()).into()
            }
            ("literal" | "typed-literal", None) => match datatype {
                Some(datatype) => Literal::new_typed_literal(value, datatype).into(),
                None => Literal::new_simple_literal(value).into(),
            },
            _ => return Err("a term has an unknown type"),
        })
    }
}

//! Reads solutions in the [SPARQL results JSON format](https://www.w3.org/TR/sparql11-results-json/), one at a time.
//!
//! Endpoints write the members in any order, and add their own, which the `sparesults` crate refuses.

use std::fmt;
use std::io::{BufReader, Read};

use hexad_model::{Error, Result, remote_literal, unreadable_term};
use oxrdf::{BlankNode, NamedNode, Term};
use serde::de::{DeserializeSeed, Error as _, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::json_text::JsonText;

/// Gives `on_solution` the values of the variables `names` in each solution, and whether the head came before it. The
/// terms may be invalid. It gives whether any bytes were no character.
///
/// On an error, the solutions that it has been given are not the whole answer.
pub(super) fn read_json_solutions(
    document: impl Read,
    charset: Option<&str>,
    names: &[String],
    on_solution: impl FnMut(&[Option<Term>], bool) -> Result<()>,
) -> Result<bool> {
    fn invalid(error: impl ToString) -> Error {
        Error::Invalid(error.to_string())
    }
    let mut text = JsonText::new(document, charset)?;
    let mut json = serde_json::Deserializer::from_reader(BufReader::new(&mut text));
    let mut answer = Answer { names, on_solution, has_head: false, has_bindings: false };
    Level::Document.of(&mut answer).deserialize(&mut json).and_then(|()| json.end()).map_err(invalid)?;
    if answer.has_head && answer.has_bindings {
        Ok(text.has_replaced)
    } else {
        Err(invalid("it sent no table of results"))
    }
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
    while let Some((name, written)) = members.next_entry::<String, Option<Box<RawValue>>>()? {
        if let Some(column) = names.iter().position(|wanted| *wanted == name) {
            solution[column] =
                written.map(|json| term(json.get()).unwrap_or_else(|| unreadable_term(json.get())));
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
    #[serde(rename = "its:dir")]
    direction: Option<String>,
    datatype: Option<String>,
}

fn term(written: &str) -> Option<Term> {
    let JsonTerm { kind, value, language, direction, datatype } = serde_json::from_str(written).ok()?;
    match kind.as_str() {
        "uri" => Some(NamedNode::new_unchecked(value).into()),
        "bnode" => Some(BlankNode::new_unchecked(value).into()),
        "literal" | "typed-literal" => {
            remote_literal(&value, language.as_deref(), direction.as_deref(), datatype.as_deref())
        }
        _ => None,
    }
}

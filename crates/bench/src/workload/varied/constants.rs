//! The terms that a template's placeholders stand for, and how they are drawn.

use std::sync::Arc;

use crate::dice::Dice;
use crate::graph::{CLASSES_PER_KIND, Entity, Graph, Kind, LG, Predicate, Status, Value};

const LANGUAGES: [(u64, &str); 6] = [(50, "en"), (15, "de"), (12, "fr"), (10, "es"), (6, "ru"), (7, "ja")];
const TOPICS: [&str; 12] = [
    "patients",
    "cells",
    "treatment",
    "study",
    "cancer",
    "protein",
    "clinical",
    "human",
    "receptor",
    "therapy",
    "acute",
    "inhibitor",
];
const NAME_FRAGMENTS: [&str; 10] = ["ol", "in", "ra", "al", "ro", "an", "mi", "ce", "flu", "pro"];
const INITIALS: [&str; 8] = ["A", "C", "D", "F", "L", "M", "P", "T"];

/// An RDF term. Entities and numbers are spelled only when needed.
#[derive(Debug, Clone, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Term {
    Entity(Entity),
    /// A class, a predicate, a status or a journal.
    Iri(Arc<str>),
    Text(Arc<str>),
    /// Text and its language.
    Tagged(Arc<str>, Arc<str>),
    Integer(u64),
    /// A decimal, in thousandths.
    Decimal(u64),
    Date(Arc<str>),
}

impl Term {
    /// From an attribute's value as the generator spells it.
    pub fn of_attribute(value: Value) -> Term {
        let number = |digits: &str| digits.parse().expect("the generator writes digits");
        match value {
            Value::Iri(iri) => Term::Iri(iri.into()),
            Value::Text(text) => Term::Text(text.into()),
            Value::Tagged(text, language) => Term::Tagged(text.into(), language.into()),
            Value::Typed(digits, "integer") => Term::Integer(number(digits)),
            Value::Typed(digits, "decimal") => Term::Decimal(number(&digits.replace('.', ""))),
            Value::Typed(date, _) => Term::Date(date.into()),
        }
    }

    /// A name in the graph's own vocabulary.
    pub fn named(local_name: &str) -> Term {
        Term::Iri([LG, local_name].concat().into())
    }

    /// The term as it is written. `buffer` holds the text if the term does not.
    pub fn spell<'a>(&'a self, graph: &Graph, buffer: &'a mut String) -> Value<'a> {
        buffer.clear();
        match self {
            Term::Entity(entity) => {
                graph.push_iri(*entity, buffer);
                Value::Iri(buffer)
            }
            Term::Iri(iri) => Value::Iri(iri),
            Term::Text(text) => Value::Text(text),
            Term::Tagged(text, language) => Value::Tagged(text, language),
            Term::Integer(number) => {
                buffer.push_str(itoa::Buffer::new().format(*number));
                Value::Typed(buffer, "integer")
            }
            Term::Decimal(thousandths) => {
                *buffer = format!("{}.{:03}", thousandths / 1000, thousandths % 1000);
                Value::Typed(buffer, "decimal")
            }
            Term::Date(date) => Value::Typed(date, "date"),
        }
    }
}

/// How a constant is drawn for each query.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Constant {
    /// The same in every query.
    Fixed(Term),
    /// Zipf over the entities of the kind, as in the main mix.
    Entity(Kind),
    /// An attribute of an entity that is drawn in the same way.
    NameOf(Kind, Predicate),
    /// An attribute of a uniformly random entity, so that a comparison with it is neither always true nor
    /// always false.
    Typical(Kind, Predicate),
    /// The least of three typical values, for the lower end of a range.
    Low(Kind, Predicate),
    /// The greatest of three, for the upper end.
    High(Kind, Predicate),
    /// One of the kind's further classes, Zipf as they are in the graph.
    Class(Kind),
    Status,
    Language,
    /// A word that titles have.
    Topic,
    /// A few letters that names have.
    NameFragment,
    Initial,
}

impl Constant {
    pub(super) fn draw(&self, graph: &Graph, dice: &mut Dice) -> Term {
        let text = |text: &str| Term::Text(text.into());
        match *self {
            Constant::Fixed(ref term) => term.clone(),
            Constant::Entity(kind) => Term::Entity(Entity::new(kind, graph.draw(kind, dice))),
            Constant::NameOf(kind, predicate) => {
                first_value(graph, predicate, || Entity::new(kind, graph.draw(kind, dice)))
            }
            Constant::Typical(kind, predicate) => first_value(graph, predicate, || {
                Entity::new(kind, dice.below(graph.count(kind).into()) as u32)
            }),
            Constant::Low(kind, predicate) | Constant::High(kind, predicate) => {
                let mut values = [(); 3].map(|()| Constant::Typical(kind, predicate).draw(graph, dice));
                values.sort();
                let [low, _, high] = values;
                if matches!(self, Constant::Low(..)) { low } else { high }
            }
            Constant::Class(kind) => {
                Term::named(&format!("{}Class{}", kind.name(), dice.zipf(CLASSES_PER_KIND) + 1))
            }
            Constant::Status => Term::named(Status::draw(dice).name()),
            Constant::Language => text(dice.weighted(&LANGUAGES)),
            Constant::Topic => text(dice.pick(&TOPICS)),
            Constant::NameFragment => text(dice.pick(&NAME_FRAGMENTS)),
            Constant::Initial => text(dice.pick(&INITIALS)),
        }
    }
}

/// Draws entities until one has the attribute.
fn first_value(graph: &Graph, predicate: Predicate, mut draw: impl FnMut() -> Entity) -> Term {
    loop {
        let mut first = None;
        graph.attribute(draw(), predicate, |value| {
            first.get_or_insert_with(|| Term::of_attribute(value));
        });
        if let Some(term) = first {
            return term;
        }
    }
}

//! A tree of JSON whose memory is counted as it grows, and whose parts can be shared.

use std::rc::Rc;

use hexad_model::{Error, Result};
use json_event_parser::{JsonEvent, SliceJsonParser};

use super::DEPTH_MAX;
use crate::meter::Meter;

/// What a value or a key takes besides its text: its place in a vector that may be half empty and is then sorted, and
/// its own allocation.
const VALUE_BYTES: usize = 128;
/// A string is unescaped into a buffer that grows by doubling, and copied from there.
const COPIES_OF_TEXT: usize = 3;

pub(super) type Members = [(Rc<str>, Json)];

#[derive(Clone, PartialEq, Eq)]
pub(super) enum Json {
    Null,
    Boolean(bool),
    /// As it is written.
    Number(Rc<str>),
    String(Rc<str>),
    Array(Rc<Vec<Json>>),
    /// Sorted by key, and with each key once.
    Object(Rc<Vec<(Rc<str>, Json)>>),
}

impl Json {
    /// Gives the tree, and the memory that `meter` now holds for it. `invalid` makes the error for bad JSON.
    pub fn parse(
        text: &[u8],
        meter: &mut Meter<'_>,
        invalid: &dyn Fn(String) -> Error,
    ) -> Result<(Self, usize)> {
        let held_bytes = COPIES_OF_TEXT * text.len();
        meter.hold(held_bytes)?;
        meter.work(text.len())?;
        let mut builder = Builder { parser: SliceJsonParser::new(text), meter, invalid, held_bytes };
        let first = builder.next()?;
        let tree = builder.value(first, 0)?;
        // This fails if anything follows.
        builder.next()?;
        Ok((tree, builder.held_bytes))
    }

    /// The value of a key, if this is an object.
    pub fn get(&self, key: &str) -> Option<&Self> {
        let Self::Object(members) = self else { return None };
        Some(&members[position_of(members, key)?].1)
    }

    /// The items of an array, or any other value alone.
    pub fn items(&self) -> &[Self] {
        if let Self::Array(items) = self { items } else { std::slice::from_ref(self) }
    }

    /// About the length of its text.
    pub fn size_bytes(&self) -> usize {
        2 + match self {
            Self::Null | Self::Boolean(_) => 4,
            Self::Number(text) | Self::String(text) => text.len(),
            Self::Array(items) => items.iter().map(Self::size_bytes).sum(),
            Self::Object(members) => members.iter().map(|(key, value)| key.len() + value.size_bytes()).sum(),
        }
    }
}

pub(super) fn position_of(members: &Members, key: &str) -> Option<usize> {
    members.binary_search_by(|(other, _)| (**other).cmp(key)).ok()
}

struct Builder<'a, 'm> {
    parser: SliceJsonParser<'a>,
    meter: &'a mut Meter<'m>,
    invalid: &'a dyn Fn(String) -> Error,
    held_bytes: usize,
}

impl<'a> Builder<'a, '_> {
    fn next(&mut self) -> Result<JsonEvent<'a>> {
        self.held_bytes += VALUE_BYTES;
        self.meter.hold(VALUE_BYTES)?;
        self.meter.work(size_of::<Json>())?;
        self.parser.parse_next().map_err(|error| (self.invalid)(error.to_string()))
    }

    fn value(&mut self, first: JsonEvent<'a>, depth: usize) -> Result<Json> {
        Ok(match first {
            _ if depth > DEPTH_MAX => {
                return Err((self.invalid)(format!("it is nested more than {DEPTH_MAX} deep")));
            }
            JsonEvent::StartArray => {
                let mut items = Vec::new();
                loop {
                    match self.next()? {
                        JsonEvent::EndArray => break Json::Array(items.into()),
                        first => items.push(self.value(first, depth + 1)?),
                    }
                }
            }
            JsonEvent::StartObject => self.object(depth)?,
            JsonEvent::String(text) => Json::String(Rc::from(&*text)),
            JsonEvent::Number(text) => Json::Number(Rc::from(&*text)),
            JsonEvent::Boolean(value) => Json::Boolean(value),
            _ => Json::Null,
        })
    }

    fn object(&mut self, depth: usize) -> Result<Json> {
        let mut members: Vec<(Rc<str>, Json)> = Vec::new();
        while let JsonEvent::ObjectKey(key) = self.next()? {
            let first = self.next()?;
            members.push((Rc::from(&*key), self.value(first, depth + 1)?));
        }
        members.sort_unstable_by(|one, other| one.0.cmp(&other.0));
        members.dedup();
        // Most readers keep only the last of the values, and some keep all.
        if let Some([(key, _), _]) = members.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err((self.invalid)(format!(
                "an object has the key {key:.200} twice; remove one, or put the values in an array"
            )));
        }
        Ok(Json::Object(members.into()))
    }
}

//! The graph as N-Triples, made on all cores and written in order.
//!
//! The file is a sequence of slices, each with its share of every kind, and a part is a range of slices. So
//! parts are alike in size and content, and joined in order they are the whole file, byte for byte.

use std::io::{self, Write};
use std::ops::Range;
use std::str::FromStr;
use std::sync::mpsc::sync_channel;

use anyhow::{Context, Error, Result, ensure};

use super::{Entity, Graph, Kind, Predicate, Value, XSD};

const TRIPLES_PER_SLICE: u64 = 500;
/// About 1 MB of text. Each thread holds at most three of these.
const SLICES_PER_BUFFER: u64 = 16;
/// More than these would only wait for the one writer.
const MAX_THREADS: usize = 8;

/// One of several disjoint parts of a graph.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Part {
    /// From 0.
    index: u64,
    count: u64,
}

impl Part {
    pub const WHOLE: Part = Part { index: 0, count: 1 };

    fn of(self, total: u64) -> Range<u64> {
        let edge = |index| (u128::from(total) * u128::from(index) / u128::from(self.count)) as u64;
        edge(self.index)..edge(self.index + 1)
    }
}

impl FromStr for Part {
    type Err = Error;

    /// `I/K`. Part 0 is another name for part K, so that counting from 0 or from 1 covers the graph once.
    fn from_str(text: &str) -> Result<Part> {
        let (place, count) = text.split_once('/').context("a part is written I/K, as in 2/8")?;
        let (place, count): (u64, u64) = (place.parse()?, count.parse()?);
        ensure!(count > 0 && place <= count, "there is no part {place} of {count}");
        Ok(Part { index: place.checked_sub(1).unwrap_or(count - 1), count })
    }
}

impl Graph {
    pub fn write(&self, part: Part, out: &mut impl Write) -> io::Result<()> {
        let slices = part.of(self.triples / TRIPLES_PER_SLICE);
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
        std::thread::scope(|scope| {
            let start_lane = |lane| {
                let (sender, receiver) = sync_channel(1);
                let firsts = slices.clone().step_by(SLICES_PER_BUFFER as usize).skip(lane).step_by(threads);
                scope.spawn(move || {
                    let mut texts =
                        firsts.map(|first| self.spell(first..slices.end.min(first + SLICES_PER_BUFFER)));
                    texts.try_for_each(|text| sender.send(text))
                });
                receiver
            };
            let lanes: Vec<_> = (0..threads).map(start_lane).collect();
            for text in lanes.iter().cycle().map_while(|lane| lane.recv().ok()) {
                out.write_all(text.as_bytes())?;
            }
            out.flush()
        })
    }

    fn spell(&self, slices: Range<u64>) -> String {
        let mut text = String::with_capacity(3 << 19);
        for index in slices {
            let slice = Part { index, count: self.triples / TRIPLES_PER_SLICE };
            for kind in Kind::ALL {
                for number in slice.of(self.count(kind).into()) {
                    self.push_ntriples(Entity::new(kind, number as u32), &mut text);
                }
            }
        }
        text
    }

    /// Appends the entity's triples, and returns how many they are.
    pub fn push_ntriples(&self, entity: Entity, out: &mut String) -> u32 {
        let subject = self.iri(entity);
        let mut count = 0;
        self.describe(entity, |predicate, object| {
            push_triple(&subject, predicate, object, out);
            count += 1;
        });
        count
    }
}

pub fn push_triple(subject: &str, predicate: Predicate, object: Value, out: &mut String) {
    out.extend(["<", subject, "> <", predicate.iri(), "> "]);
    object.push_ntriples(out);
    out.push_str(" .\n");
}

impl Value<'_> {
    /// The generator's text has nothing to escape but quotation marks and line feeds.
    pub fn push_ntriples(self, out: &mut String) {
        match self {
            Value::Iri(iri) => out.extend(["<", iri, ">"]),
            Value::Text(text) if text.contains(['"', '\n']) => {
                out.extend(["\"", &text.replace('"', "\\\"").replace('\n', "\\n"), "\""]);
            }
            Value::Text(text) => out.extend(["\"", text, "\""]),
            Value::Tagged(text, language) => out.extend(["\"", text, "\"@", language]),
            Value::Typed(text, datatype) => out.extend(["\"", text, "\"^^<", XSD, datatype, ">"]),
        }
    }
}

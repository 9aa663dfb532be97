//! A lane is a subgraph with one writer, whose contents are a pure function of its number and version.
//!
//! Each step to the next version is one transaction over many subjects, and so over many shards. It
//!
//! - replaces the lane's `version`, which tells a reader what else it must see;
//! - rewires some `link`s among the lane's few places, which changes the multiplicities of joins;
//! - adds records, which stay for good, bring new terms, and share a few `kind`s that grow into hubs;
//! - deletes the `kind` of a record half the lane's life ago, which has long been flushed;
//! - adds a receipt on a fresh blank node, so that a step applied twice shows.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub const NAMESPACE: &str = "urn:check:";
pub const PREDICATES: [&str; 8] = ["version", "receipt", "on", "link", "in", "kind", "at", "text"];
pub const PLACES: u64 = 24;
pub const KINDS: u64 = 16;
const LINKS_PER_PLACE: u64 = 2;
const LINK_LIFE_STEPS: u64 = 8;
pub const BULK_RECORDS: u64 = 10_000;

/// Its remainder by three is its [`Style`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lane(pub u64);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Style {
    /// One large step, mostly by bulk load.
    Bulk,
    /// Steps of about 20 to 5,000 triples.
    Busy,
    /// The smallest steps, to time outages.
    Probe,
}

/// Terms are kept as they appear in CSV results. Objects that are not IRIs begin with a digit if they are
/// integers. The blank node is `_:`.
pub type Triple = [String; 3];

#[derive(Default)]
pub struct Step {
    pub deletes: Vec<Triple>,
    pub inserts: Vec<Triple>,
}

pub struct Record {
    pub iri: String,
    pub kind: u64,
    pub place: u64,
    pub text: String,
}

pub fn iri(name: impl std::fmt::Display) -> String {
    format!("{NAMESPACE}{name}")
}

pub fn kind_iri(kind: u64) -> String {
    iri(format_args!("kind-{kind}"))
}

impl Lane {
    /// Loaded before anything else.
    pub const BASE: Self = Self(0);

    pub fn new(serial: u64, style: Style) -> Self {
        Self(serial * 3 + style as u64)
    }

    pub fn style(self) -> Style {
        [Style::Bulk, Style::Busy, Style::Probe][(self.0 % 3) as usize]
    }

    pub fn iri(self) -> String {
        iri(format_args!("lane-{}", self.0))
    }

    pub fn place_iri(self, place: u64) -> String {
        iri(format_args!("place-{}-{place}", self.0))
    }

    fn hash(self, parts: [u64; 3]) -> u64 {
        xxh3_64([self.0, parts[0], parts[1], parts[2]].map(u64::to_le_bytes).as_flattened())
    }

    pub fn links(self, version: u64) -> BTreeSet<(u64, u64)> {
        let slots = if version == 0 { 0 } else { PLACES * LINKS_PER_PLACE };
        let link = |slot| {
            (slot / LINKS_PER_PLACE, self.hash([0, slot, (version + slot) / LINK_LIFE_STEPS]) % PLACES)
        };
        (0..slots).map(link).collect()
    }

    pub fn record(self, version: u64, index: u64) -> Record {
        let hash = self.hash([1, version, index]);
        Record {
            iri: iri(format_args!("record-{}-{version}-{index}", self.0)),
            // Each kind is half as common as the one before, so they become hubs at different times.
            kind: u64::from(hash.leading_zeros()).min(KINDS - 1),
            place: hash % PLACES,
            text: format!("text {:06}-{version:06}-{index:06} {hash:016x}", self.0),
        }
    }

    /// Those that this version adds.
    pub fn records(self, version: u64) -> impl Iterator<Item = Record> {
        let hash = self.hash([2, version, 0]);
        let count = match self.style() {
            Style::Bulk => BULK_RECORDS,
            Style::Busy if hash.is_multiple_of(50) => 1 + (hash >> 8) % 1_250,
            Style::Busy => 1 + (hash >> 8) % 40,
            Style::Probe => 1,
        };
        (0..count).map(move |index| self.record(version, index))
    }

    /// The record whose kind this version deletes.
    pub fn demoted(self, version: u64) -> Option<Record> {
        version.is_multiple_of(2).then(|| self.record(version / 2, 0))
    }

    /// From the version before to this one.
    pub fn step(self, version: u64) -> Step {
        let mut step = Step::default();
        let head = |version: u64| [self.iri(), iri("version"), version.to_string()];
        if version == 1 {
            step.inserts.extend((0..PLACES).map(|place| [self.place_iri(place), iri("on"), self.iri()]));
        } else {
            step.deletes.push(head(version - 1));
        }
        step.inserts.extend([head(version), ["_:".into(), iri("receipt"), self.iri()]]);

        let (before, after) = (self.links(version - 1), self.links(version));
        let link = |&(from, to): &(u64, u64)| [self.place_iri(from), iri("link"), self.place_iri(to)];
        step.deletes.extend(before.difference(&after).map(link));
        step.inserts.extend(after.difference(&before).map(link));

        step.deletes.extend(self.demoted(version).map(|old| [old.iri, iri("kind"), kind_iri(old.kind)]));
        for record in self.records(version) {
            let properties = [
                ("in", self.iri()),
                ("kind", kind_iri(record.kind)),
                ("at", self.place_iri(record.place)),
                ("text", record.text),
            ];
            step.inserts.extend(properties.map(|(name, value)| [record.iri.clone(), iri(name), value]));
        }
        step
    }
}

impl Step {
    /// Two operations, which must make one commit.
    pub fn as_update(&self) -> String {
        format!("DELETE DATA {{\n{}}} ;\nINSERT DATA {{\n{}}}", turtle(&self.deletes), turtle(&self.inserts))
    }
}

pub fn turtle(triples: &[Triple]) -> String {
    let term = |text: &String| match text.as_str() {
        "_:" => "[]".into(),
        _ if text.starts_with(NAMESPACE) => format!("<{text}>"),
        _ if text.starts_with(|first: char| first.is_ascii_digit()) => text.clone(),
        _ => format!("\"{text}\""),
    };
    triples.iter().map(|triple| triple.each_ref().map(term).join(" ") + " .\n").collect()
}

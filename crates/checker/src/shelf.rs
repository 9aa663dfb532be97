//! A shelf is a named graph with one writer, which fills, replaces and empties it by every means there is.
//!
//! Like a [lane](crate::lane), its contents are a pure function of its version. But an empty graph cannot say which
//! version it is at, so answers are matched to versions by their commits alone. All shelves draw on the same numbered
//! items: a triple that is dropped from one graph stays in others, and soon comes back to this one. Each filling also
//! adds a blank node, so that one applied twice shows.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::history::{Digest, Failure};
use crate::lane::{NAMESPACE, iri};

pub const TRIPLES_PER_ITEM: u64 = 3;
/// Shelves of this many items or fewer are small.
pub const SMALL_ITEMS: u64 = 400;
/// The most items of a load that is sent as an ordinary write: 500 triples, with its receipt.
const WRITTEN_LOAD_ITEMS: u64 = 166;
const ITEMS_PER_TWINS: u64 = 100_000_000;
const RELEASES_SUFFIX: &str = "-releases";

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shelf {
    pub serial: u64,
    /// The most that one step adds. A large shelf takes turns at a bulk load of so many, and a `DROP`.
    pub items: u64,
    /// It is filled mostly by `hexad load --replace`, with loads of all sizes. Its items are not those of other shelves:
    /// each version brings new ones, and so does the same version of its twin, whose serial differs only in the last bit.
    #[serde(default)]
    pub has_releases: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Deed {
    /// This and the next two are the Graph Store Protocol's.
    Put,
    Post,
    Delete,
    Clear,
    Drop,
    /// `DROP` and `INSERT DATA` in one request.
    Refill,
    Load,
    /// `hexad load --replace`.
    Replace,
}

impl Deed {
    pub fn is_load(self) -> bool {
        matches!(self, Self::Load | Self::Replace)
    }

    pub fn empties(self) -> bool {
        matches!(self, Self::Delete | Self::Clear | Self::Drop)
    }
}

impl Shelf {
    pub fn is_large(self) -> bool {
        self.items > SMALL_ITEMS && !self.has_releases
    }

    pub fn iri(self) -> String {
        let suffix = if self.has_releases { RELEASES_SUFFIX } else { "" };
        iri(format_args!("shelf-{}-{}{suffix}", self.serial, self.items))
    }

    pub fn from_iri(iri: &str) -> Option<Self> {
        let (serial, items) = iri.strip_prefix(NAMESPACE)?.strip_prefix("shelf-")?.split_once('-')?;
        let has_releases = items.ends_with(RELEASES_SUFFIX);
        let items = items.trim_end_matches(RELEASES_SUFFIX).parse().ok()?;
        Some(Self { serial: serial.parse().ok()?, items, has_releases })
    }

    fn hash(self, purpose: u64, version: u64) -> u64 {
        xxh3_64([self.serial, purpose, version].map(u64::to_le_bytes).as_flattened())
    }

    /// What brings it to this version. Only even versions empty it, so there is always something to remove.
    pub fn deed(self, version: u64) -> Deed {
        use Deed::*;
        let deeds: &[Deed] = match (self.is_large(), version.is_multiple_of(2)) {
            (_, false) if self.has_releases => &[Replace, Replace, Load],
            (_, true) if self.has_releases => &[Replace, Replace, Replace, Replace, Load, Post, Post, Drop],
            (true, false) => &[Load],
            (true, true) => &[Drop, Clear, Delete],
            (false, false) => &[Put, Post, Post, Refill],
            (false, true) => &[Put, Post, Post, Post, Delete, Clear, Drop],
        };
        deeds[self.hash(0, version) as usize % deeds.len()]
    }

    fn added(self, version: u64) -> Range<u64> {
        let first = match self.has_releases {
            true => (self.serial / 2) * ITEMS_PER_TWINS + version * self.items / 2,
            false => self.hash(1, version) % (2 * self.items),
        };
        // Half of the releases are small loads, which take another path through the nodes.
        let is_small = self.has_releases && self.hash(3, version).is_multiple_of(2);
        let most = if is_small { WRITTEN_LOAD_ITEMS } else { self.items };
        let count = if self.is_large() { self.items } else { 1 + self.hash(2, version) % most };
        first..first + count
    }

    /// Whether a load of this step is small enough to be sent as an ordinary write.
    pub fn is_small_step(self, version: u64) -> bool {
        self.added(version).count() as u64 <= WRITTEN_LOAD_ITEMS
    }

    /// The N-Triples that a step sends, unless it empties the shelf.
    pub fn filling(self, version: u64) -> String {
        let lines = self.added(version).flat_map(item_lines).chain([receipt_line("_:receipt")]);
        lines.map(|line| line + "\n").collect()
    }

    /// The items, and the number of receipts.
    fn contents(self, version: u64) -> (BTreeSet<u64>, usize) {
        let mut fillings = Vec::new();
        for version in (1..=version).rev().take_while(|&version| !self.deed(version).empties()) {
            fillings.push(self.added(version));
            if matches!(self.deed(version), Deed::Put | Deed::Refill | Deed::Replace) {
                break;
            }
        }
        (fillings.iter().cloned().flatten().collect(), fillings.len())
    }

    /// Whether this step is a `PUT` that leaves a graph of 1,000 triples or more with under 90% as many, and the `failure`
    /// is the refusal that is promised for that.
    pub fn is_refused_as_cut(self, version: u64, failure: &Failure) -> bool {
        let Failure::Status { code: 400, body } = failure else { return false };
        let [before, after] = [version - 1, version].map(|it| self.triples(it).count);
        self.deed(version) == Deed::Put
            && before >= 1000
            && after * 100 < before * 90
            && ["may be cut short", "was refused when it was first sent"].iter().any(|it| body.contains(it))
    }

    pub fn is_empty(self, version: u64) -> bool {
        version == 0 || self.deed(version).empties()
    }

    pub fn triples(self, version: u64) -> Digest {
        let (items, receipts) = self.contents(version);
        items.into_iter().flat_map(item_lines).chain(vec![receipt_line("_:"); receipts]).collect()
    }

    /// The rows of [`Question::Respelled`](crate::question::Question::Respelled).
    pub fn notes(self, version: u64) -> Digest {
        self.contents(version).0.iter().map(|item| format!("{NAMESPACE}item-{item},note {item},")).collect()
    }

    /// The rows of [`Question::Tagged`](crate::question::Question::Tagged).
    pub fn tagged(self, version: u64, tag: u32) -> Digest {
        let (items, _) = self.contents(version);
        let before = items.iter().filter(|&&item| tag_of(item + 1) == tag && items.contains(&(item + 1)));
        before.map(|item| format!("{NAMESPACE}item-{item},note {item},")).collect()
    }
}

/// Adds one line of N-Triples, whatever its blank node is called.
pub fn add_line(digest: &mut Digest, line: &str) {
    match line.split_once(' ') {
        Some((subject, rest)) if subject.starts_with("_:") => digest.add(&format!("_: {rest}")),
        _ => digest.add(line),
    }
}

/// Each tag is half as common as the one before.
fn tag_of(item: u64) -> u32 {
    item.trailing_zeros()
}

fn item_lines(item: u64) -> [String; TRIPLES_PER_ITEM as usize] {
    [
        format!("<{NAMESPACE}item-{item}> <{NAMESPACE}tag> <{NAMESPACE}tag-{}> .", tag_of(item)),
        format!("<{NAMESPACE}item-{item}> <{NAMESPACE}next> <{NAMESPACE}item-{}> .", item + 1),
        format!("<{NAMESPACE}item-{item}> <{NAMESPACE}note> \"note {item}\" ."),
    ]
}

fn receipt_line(blank_node: &str) -> String {
    format!("{blank_node} <{NAMESPACE}note> \"receipt\" .")
}

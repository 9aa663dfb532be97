//! Writing a star file, some thousands of subjects at a time: their ids are listed, the caller fetches the terms, and those are
//! laid out by subject.

use std::ops::Range;

use hexad_model::{Commit, Epoch, Id, Order, Result, TermList, TermRef};
use rustc_hash::FxHashMap;

use super::{StarFileRoot, key_in_block};
use crate::codec::{BLOCK_TERMS_MAX, TermEncoder};
use crate::file::{INDEX_PAGE_BLOCKS_MAX, Output, Rank, Sink, TableWriter};
use crate::{Matches, Snapshot};

/// The objects of a predicate with more values are left out. They would fill the block, and a reader of so many shares its messages well.
const VALUES_MAX: usize = 64;
/// The text of a block, before compression. A subject's terms that would take more are left out.
const BLOCK_TEXT_BYTES_MAX: usize = 24 << 10;
const INDEX_PAGE_TEXT_BYTES: usize = 1 << 20;
const SCANNED_ROWS: usize = 4096;
/// A step ends early if it has read this many times as many entries as it may list.
const SCANNED_PER_LISTED_MAX: usize = 4;
const ABSENT: u32 = u32::MAX;

/// The stars of some neighbouring subjects, which wait for their text.
pub struct Stars {
    pub(super) subjects: Range<Id>,
    at: Commit,
    /// Each subject, and where its part of `members` ends.
    ends: Vec<(Id, u32)>,
    /// Positions in `ids`.
    members: Vec<u32>,
    ids: Vec<Id>,
    /// For each of `ids`, a position in `terms`.
    places: Vec<u32>,
    terms: TermList,
}

impl Stars {
    /// A longer term is left to the dictionary.
    pub const TERM_BYTES_MAX: usize = 4 << 10;
    /// The most memory that a listed id takes, without its text: in a table that is doubling, in the lists here, and in the caller's.
    pub const ID_BYTES: usize = 80;

    /// Those of the first of `subjects`, until they have about `ids_max` different ids.
    pub(super) fn list(snapshot: &Snapshot, subjects: Range<Id>, ids_max: usize) -> Result<Self> {
        let mut scan = snapshot.scan_range(Order::Spo, &[], subjects.clone());
        let (ends, members, ids, places, terms) = Default::default();
        let mut stars = Self { subjects, at: snapshot.at(), ends, members, ids, places, terms };
        let (mut matches, mut positions, mut star) =
            (Matches::default(), FxHashMap::default(), Star::default());
        let mut scanned = 0;
        while scan.next(&mut matches, SCANNED_ROWS)? {
            for row in 0..matches.len() {
                let [subject, predicate, object, graph] =
                    matches.columns.each_ref().map(|column| column[row]);
                if subject != star.subject {
                    stars.push(&star, &mut positions);
                    if stars.ids.len() >= ids_max || scanned >= SCANNED_PER_LISTED_MAX * ids_max {
                        stars.subjects.end = subject;
                        return Ok(stars);
                    }
                    star.begin(subject);
                }
                star.add(predicate, object, graph);
                scanned += 1;
            }
        }
        stars.push(&star, &mut positions);
        Ok(stars)
    }

    fn push(&mut self, star: &Star, positions: &mut FxHashMap<Id, u32>) {
        for &id in &star.ids {
            self.members.push(*positions.entry(id).or_insert_with(|| {
                self.ids.push(id);
                self.places.push(ABSENT);
                self.ids.len() as u32 - 1
            }));
        }
        self.ends.extend((!star.ids.is_empty()).then_some((star.subject, self.members.len() as u32)));
    }

    /// Each once. They are stored ids.
    pub fn ids(&self) -> &[Id] {
        &self.ids
    }

    /// Every replica that has applied this commit knows their terms.
    pub fn at(&self) -> Commit {
        self.at
    }

    /// Takes the term of the id at `position`. An id that gets none is left out.
    pub fn set_term(&mut self, position: u32, term: TermRef<'_>) {
        if term.encoded().len() <= Self::TERM_BYTES_MAX {
            self.places[position as usize] = self.terms.len() as u32;
            self.terms.push(term);
        }
    }

    pub fn text_bytes(&self) -> usize {
        self.terms.size_bytes()
    }

    fn term(&self, position: u32) -> Option<&str> {
        let place = self.places[position as usize];
        (place != ABSENT).then(|| self.terms.get(place as usize).encoded())
    }
}

/// The stored ids in the quads of one subject, as far as they are kept.
#[derive(Default)]
struct Star {
    subject: Id,
    ids: Vec<Id>,
    /// Those of the last quad.
    predicate: Id,
    object: Id,
    graph: Id,
    /// How many values the predicate has had, and where in `ids` they begin.
    values: usize,
    first_value: usize,
}

impl Star {
    fn begin(&mut self, subject: Id) {
        self.ids.clear();
        *self = Self { subject, ids: std::mem::take(&mut self.ids), ..Self::default() };
        self.keep(subject);
    }

    fn add(&mut self, predicate: Id, object: Id, graph: Id) {
        if predicate != self.predicate {
            self.keep(predicate);
            (self.predicate, self.object, self.values, self.first_value) =
                (predicate, Id::UNBOUND, 0, self.ids.len());
        }
        if std::mem::replace(&mut self.graph, graph) != graph
            && self.values <= VALUES_MAX
            && !self.ids.contains(&graph)
        {
            self.keep(graph);
        }
        if std::mem::replace(&mut self.object, object) != object {
            self.values += 1;
            if self.values > VALUES_MAX { self.ids.truncate(self.first_value) } else { self.keep(object) }
        }
    }

    fn keep(&mut self, id: Id) {
        self.ids.extend((id.is_stored() && self.ids.len() < BLOCK_TERMS_MAX).then_some(id));
    }
}

/// A star file that is being written. Dropping it removes the file.
pub(super) struct StarWriter {
    output: Output<Sink>,
    table: TableWriter,
    index_page: TermEncoder,
    /// The last and the first subject of each of its blocks.
    block_subjects: Vec<[Id; 2]>,
}

impl StarWriter {
    pub fn new(sink: Sink) -> Self {
        let (table, index_page, block_subjects) = Default::default();
        Self { output: Output::new(sink), table, index_page, block_subjects }
    }

    pub fn written_bytes(&self) -> u64 {
        self.output.offset
    }

    pub fn add(&mut self, stars: &Stars) -> Result<()> {
        // The terms of the open block by their keys, its subjects, and for each id the last block that has had it.
        let (mut block, mut subjects, mut last_blocks) =
            (Vec::new(), [Id::UNBOUND; 2], vec![0u32; stars.ids.len()]);
        let (mut number, mut text_bytes, mut start) = (1, 0, 0);
        for &(subject, end) in &stars.ends {
            let members = &stars.members[std::mem::replace(&mut start, end) as usize..end as usize];
            let new = members
                .iter()
                .filter(|&&it| last_blocks[it as usize] != number)
                .filter_map(|&it| stars.term(it));
            let (terms, bytes) = new.fold((0, 0), |(terms, bytes), term| (terms + 1, bytes + term.len()));
            if block.len() + terms > BLOCK_TERMS_MAX || text_bytes + bytes > BLOCK_TEXT_BYTES_MAX {
                self.end_block(&mut block, subjects)?;
                (number, text_bytes) = (number + 1, 0);
            }
            subjects = [subject, if block.is_empty() { subject } else { subjects[1] }];
            for &member in members {
                if let Some(term) =
                    stars.term(member).filter(|term| text_bytes + term.len() <= BLOCK_TEXT_BYTES_MAX)
                    && std::mem::replace(&mut last_blocks[member as usize], number) != number
                {
                    block.push((key_in_block(stars.ids[member as usize]), term));
                    text_bytes += term.len();
                }
            }
        }
        self.end_block(&mut block, subjects)?;
        // So that it holds no text between two steps.
        self.end_index_page()
    }

    fn end_block(&mut self, block: &mut Vec<(u64, &str)>, subjects: [Id; 2]) -> Result<()> {
        if block.is_empty() {
            return Ok(());
        }
        block.sort_unstable_by_key(|(key, _)| *key);
        self.index_page.push_block(block.drain(..));
        self.block_subjects.push(subjects);
        let is_full = self.block_subjects.len() == INDEX_PAGE_BLOCKS_MAX
            || self.index_page.text_bytes() >= INDEX_PAGE_TEXT_BYTES;
        if is_full { self.end_index_page() } else { Ok(()) }
    }

    fn end_index_page(&mut self) -> Result<()> {
        if self.block_subjects.is_empty() {
            return Ok(());
        }
        let mut subjects = self.block_subjects.drain(..);
        let symbols = self.index_page.finish(|bytes, _, terms| {
            let [last, first] = subjects.next().expect("each block has subjects");
            let size = Rank { entries: terms as u64, pairs: 0 };
            self.table.write_block(&mut self.output, bytes, [last.0, first.0, 0], size)
        })?;
        self.table.end_index_page(&mut self.output, &symbols)
    }

    pub fn finish(self, epoch: Epoch, subjects: Range<Id>, entries: u64) -> Result<()> {
        self.output
            .finish(&StarFileRoot { epoch, subjects, entries, blocks: self.table.index_pages })?
            .finish()
    }
}

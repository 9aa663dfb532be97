//! Adjacency lists and columns: a decoded copy of one predicate of PSO or POS.
//!
//! A sparse seek in a run reads about twelve cache lines, each of which names the next. A shard's ids are dense, so here a bitmap
//! over them finds a key's list, and a seek reads three (journal/adjacency-lists.md). If every key has one value, there are no
//! starts: the values are a *column*, and a seek reads two.
//!
//! ```text
//! words     [ bits | rank ] …     which ids are keys, and how many keys come before each 32 ids
//! starts    0  3  4  9 …          for each key
//! values    a b c d e f g h i …   in one, two, four or eight bytes each
//! ```
//!
//! The few keys that the bitmap cannot speak of, such as other shards' hubs, are *strays*. They are found by a search.

use std::hint::select_unpredictable;
use std::ops::Range;

use hexad_model::{BUCKETS, Id, Order, Result};
use hexad_runtime::{CACHE_LINE_BYTES, prefetch};
use rustc_hash::FxHashMap;

use super::{Derived, Recipe, Room};
use crate::estimate::{key_at, rank};
use crate::scan::{Hit, Request};
use crate::tally::keys_with;
use crate::{Domain, Matches, Snapshot};

/// A scan of fewer keys takes no lock to ask for lists.
const KEYS_MIN: usize = 8;
/// Keys that are closer together share their blocks, and a list saves only so much work on each.
const SPARSE_GAP_MIN: u64 = 16;
const DENSE_SEEK_WORK: u64 = 4;
/// The rows of several runs are sorted, which takes at most so many times as long as reading one.
const MERGING_TIMES_MAX: u64 = 8;
/// A table of so many values stays in the processor's first cache.
const CODES_MAX: usize = 4096;
const READ_ROWS: usize = 4096;
/// Values are copied up to so many at a time, and so many spare ones follow the last.
const STRIDE_MAX: usize = 16;

pub(crate) struct Lists {
    pub graph: Id,
    domain: Domain,
    least_position: u64,
    /// The last has no bits, and stands for every id beyond the keys.
    words: Vec<Word>,
    /// Empty for a column.
    starts: Vec<u32>,
    /// Sorted. Their entries come after all others.
    strays: Vec<(Id, Range<u32>)>,
    values: Values,
}

#[derive(Clone, Copy, Default)]
#[repr(align(8))]
struct Word {
    bits: u32,
    rank: u32,
}

enum Values {
    /// Positions in a table.
    Bytes(Vec<u8>, Vec<Id>),
    Shorts(Vec<u16>, Vec<Id>),
    /// Offsets from the least.
    Offsets(Vec<u32>, u64),
    Whole(Vec<Id>),
}

/// Evaluates `$body` with the codes of some [`Values`], and a function from a code to its id. So each width gets a loop of its own.
macro_rules! with_codes {
    ($values:expr, |$codes:ident, $decode:ident| $body:expr) => {
        match $values {
            Values::Bytes($codes, table) => {
                let $decode = |code: u8| table[usize::from(code)];
                $body
            }
            Values::Shorts($codes, table) => {
                let $decode = |code: u16| table[usize::from(code)];
                $body
            }
            &Values::Offsets(ref $codes, least) => {
                let $decode = |code: u32| Id(least + u64::from(code));
                $body
            }
            Values::Whole($codes) => {
                let $decode = |id: Id| id;
                $body
            }
        }
    };
}

impl Lists {
    /// Appends a hit for each of the `keys` that has entries. There are from one to `N`, and they are the scan's from the `first` on.
    ///
    /// Each pass is a short loop without a branch, and asks for what the next will read.
    #[inline]
    pub fn join<const N: usize>(&self, keys: &[[Id; 3]], first: u32, hits: &mut Vec<Hit>) {
        let (domain, least, words) = (self.domain, self.least_position, &self.words[..]);
        let (beyond, mut bits, mut has_strays) = (32 * (words.len() as u64 - 1), [0; N], false);
        for (bit, key) in bits.iter_mut().zip(keys) {
            let is_own = domain.contains(key[1]);
            *bit =
                select_unpredictable(is_own, domain.position(key[1]).wrapping_sub(least), beyond).min(beyond);
            has_strays |= !is_own;
            prefetch(words.as_ptr().wrapping_add((*bit / 32) as usize), 1);
        }
        let (bits, before, starts) = (&bits[..keys.len()], hits.len(), &self.starts[..]);
        let hit = |key, start, end| Hit { key, start, end, block: 0, may_continue: false };
        if let Some(numbers) = self.neighbours(bits) {
            if starts.is_empty() {
                hits.extend(
                    numbers.map(|number| number as u32).zip(first..).map(|(it, key)| hit(key, it, it + 1)),
                );
            } else {
                let bounds = starts[numbers.start..=numbers.end].windows(2);
                hits.extend(bounds.enumerate().map(|(index, it)| hit(first + index as u32, it[0], it[1])));
            }
            return;
        }
        let (mut positions, mut numbers, mut earlier_bits, mut len) = ([0; N], [0; N], [0; N], 0);
        for (position, bit) in (first..).zip(bits) {
            let (word, mask) = (words[(bit / 32) as usize], 1u32 << (bit % 32));
            (positions[len % N], numbers[len % N]) = (position, word.rank);
            earlier_bits[len % N] = word.bits & (mask - 1);
            len += usize::from(word.bits & mask != 0);
        }
        // By itself, so that it is done for several keys at once on a processor that cannot count bits.
        let numbers = &mut numbers[..len];
        numbers.iter_mut().zip(&earlier_bits).for_each(|(number, bits)| *number += bits.count_ones());

        let found = positions.iter().zip(&*numbers).map(|(key, number)| (*key, *number));
        if starts.is_empty() {
            hits.extend(found.map(|(key, number)| hit(key, number, number + 1)));
        } else {
            hits.extend(found.map(|(key, it)| hit(key, starts[it as usize], starts[it as usize + 1])));
        }
        let (values, width) =
            with_codes!(&self.values, |codes, _decode| (codes.as_ptr().cast::<u8>(), size_of_val(&codes[0])));
        if bits[keys.len() - 1].wrapping_sub(bits[0]) >= SPARSE_GAP_MIN * keys.len() as u64 {
            let stride =
                stride_for(&hits[before..], hits[before..].iter().map(|it| it.entries().len()).sum());
            for hit in &hits[before..] {
                // The first and last line that its strides read, without a loop whose end could not be predicted.
                let last = (hit.entries().len().max(stride) * width).min(CACHE_LINE_BYTES + 1) - 1;
                let start = values.wrapping_add(hit.start as usize * width);
                [start, start.wrapping_add(last)].into_iter().for_each(|byte| prefetch(byte, 1));
            }
        }
        if has_strays && !self.strays.is_empty() {
            for (position, key) in (first..).zip(keys).filter(|(_, key)| !domain.contains(key[1])) {
                let stray =
                    self.strays.binary_search_by_key(&key[1], |(id, _)| *id).map(|it| &self.strays[it].1);
                hits.extend(stray.map(|entries| hit(position, entries.start, entries.end)));
            }
            hits[before..].sort_unstable_by_key(|hit| hit.key);
        }
    }

    /// The numbers of the keys at these rising `bits`, if all are keys and no other lies among them. So it is in a join of
    /// two predicates that the same things have.
    #[inline]
    fn neighbours(&self, bits: &[u64]) -> Option<Range<usize>> {
        let word = |bit: u64| self.words[(bit / 32) as usize];
        let number =
            |bit| (word(bit).rank + (word(bit).bits & ((1 << (bit % 32)) - 1)).count_ones()) as usize;
        let numbers = number(bits[0])..number(bits[bits.len() - 1]) + 1;
        (numbers.len() == bits.len() && bits.iter().all(|&bit| word(bit).bits >> (bit % 32) & 1 == 1))
            .then_some(numbers)
    }

    /// The value of each code. Empty if the values are too many to have codes.
    pub fn table(&self) -> &[Id] {
        match &self.values {
            Values::Bytes(_, table) | Values::Shorts(_, table) => table,
            Values::Offsets(..) | Values::Whole(_) => &[],
        }
    }

    /// Adds one to the count of the code of each of the `hits`' entries.
    #[inline]
    pub fn count(&self, hits: &[Hit], counts: &mut [u64]) {
        fn count<T: Copy + Into<usize>>(codes: &[T], is_column: bool, hits: &[Hit], counts: &mut [u64]) {
            if is_column {
                return hits.iter().for_each(|hit| counts[codes[hit.start as usize].into()] += 1);
            }
            // Hits adjoin in a join of two large predicates.
            for hits in hits.chunk_by(|a, b| a.end == b.start) {
                let entries = hits[0].start as usize..hits[hits.len() - 1].end as usize;
                let (lots, rest) = codes[entries].as_chunks::<8>();
                lots.iter().for_each(|lot| lot.iter().for_each(|code| counts[(*code).into()] += 1));
                rest.iter().for_each(|code| counts[(*code).into()] += 1);
            }
        }
        let is_column = self.starts.is_empty() && self.strays.is_empty();
        match &self.values {
            Values::Bytes(codes, _) => count(codes, is_column, hits, counts),
            Values::Shorts(codes, _) => count(codes, is_column, hits, counts),
            Values::Offsets(..) | Values::Whole(_) => unreachable!("they have no codes"),
        }
    }

    #[inline]
    pub fn value(&self, entry: usize) -> u64 {
        with_codes!(&self.values, |codes, decode| decode(codes[entry]).0)
    }

    /// Where those of one key's `entries` end that do not come after the `last` value and graph.
    pub fn end_through(&self, entries: Range<usize>, last: [u64; 2]) -> usize {
        let start = entries.start;
        with_codes!(&self.values, |codes, decode| {
            start + codes[entries].partition_point(|code| [decode(*code).0, self.graph.0] <= last)
        })
    }

    #[inline]
    pub fn extend(&self, entries: Range<usize>, out: &mut Vec<Id>) {
        with_codes!(&self.values, |codes, decode| out
            .extend(codes[entries].iter().map(|code| decode(*code))));
    }

    /// Appends the rows of some `hits`, which have so many `entries` together.
    pub fn read(&self, hits: &[Hit], entries: usize, matches: &mut Matches) {
        let Matches { key: keys, columns: [_, _, values, graphs], .. } = matches;
        match hits {
            [first, .., last] if hits.windows(2).all(|pair| pair[0].end == pair[1].start) => {
                self.extend(first.start as usize..last.end as usize, values);
            }
            _ => with_codes!(&self.values, |codes, decode| {
                let from = |hit: &Hit, done: usize| &codes[hit.start as usize + done..];
                match stride_for(hits, entries) {
                    1 => in_strides::<1, _>(hits, entries, values, |hit, done| {
                        decoded(from(hit, done), decode)
                    }),
                    4 => in_strides::<4, _>(hits, entries, values, |hit, done| {
                        decoded(from(hit, done), decode)
                    }),
                    8 => in_strides::<8, _>(hits, entries, values, |hit, done| {
                        decoded(from(hit, done), decode)
                    }),
                    _ => in_strides::<STRIDE_MAX, _>(hits, entries, values, |hit, done| {
                        decoded(from(hit, done), decode)
                    }),
                }
            }),
        }
        match stride_for(hits, entries) {
            1 => keys.extend(hits.iter().map(|hit| hit.key)),
            _ => in_strides::<STRIDE_MAX, _>(hits, entries, keys, |hit, _| [hit.key; STRIDE_MAX]),
        }
        graphs.resize(keys.len(), self.graph);
    }
}

/// How many values are best copied at a time for some `hits`, which have so many `entries` together.
#[inline]
fn stride_for(hits: &[Hit], entries: usize) -> usize {
    match entries.div_ceil(hits.len().max(1)) {
        ..=1 => 1,
        2 => 4,
        3..=6 => 8,
        _ => STRIDE_MAX,
    }
}

#[inline(always)]
fn decoded<const STRIDE: usize, T: Copy>(codes: &[T], decode: impl Fn(T) -> Id) -> [Id; STRIDE] {
    codes.first_chunk().expect("spare values follow the last").map(decode)
}

/// Appends an item for each entry of the `hits`. `stride` gives a hit's next ones, after so many.
///
/// It copies more than a short list has, which spares a loop whose end could not be predicted.
#[inline(always)]
fn in_strides<const STRIDE: usize, T: Copy + Default>(
    hits: &[Hit],
    entries: usize,
    out: &mut Vec<T>,
    stride: impl Fn(&Hit, usize) -> [T; STRIDE],
) {
    let (mut row, end) = (out.len(), out.len() + entries);
    out.resize(end + STRIDE, T::default());
    let to = &mut out[..];
    for hit in hits {
        let (len, mut done) = (hit.entries().len(), 0);
        while done < len {
            to[row + done..][..STRIDE].copy_from_slice(&stride(hit, done));
            done += STRIDE;
        }
        row += len;
    }
    out.truncate(end);
}

/// The lists that can stand in for the first runs of a scan.
#[inline]
pub(crate) fn lists_for(request: &Request) -> Result<Option<Derived<Lists>>> {
    let Request { view, order: order @ (Order::Pso | Order::Pos), prefix_len: 2, keys, bounds: None } =
        request
    else {
        return Ok(None);
    };
    let (Some(&[predicate, first, _]), Some(last)) = (keys.first(), keys.last()) else { return Ok(None) };
    if last[0] != predicate || keys.len() < KEYS_MIN && !view.shelf.is_scrambled() {
        return Ok(None);
    }
    let own_ids = (last[1].0 - first.0) / BUCKETS as u64 * u64::from(view.shard.end - view.shard.start);
    let work = if own_ids / SPARSE_GAP_MIN >= keys.len() as u64 { view.seek_work() } else { DENSE_SEEK_WORK };
    view.derived(&Predicate { order: *order, predicate }, work * keys.len() as u64)
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Predicate {
    order: Order,
    predicate: Id,
}

impl Predicate {
    /// How many entries the runs have, with those that are hidden, and the ids among which most of their keys are.
    fn size(&self, runs: &Snapshot) -> Result<(u64, Domain)> {
        let (keys, mut total, mut largest) = (keys_with(&[self.predicate.0]), 0, (0, 0));
        for run in runs.0.runs().index(self.order) {
            let (start, end) = (rank(run, &keys.start)?.entries, rank(run, &keys.end)?.entries);
            total += end - start;
            if end - start > largest.0 {
                largest = (end - start, Id(key_at(run, start.midpoint(end))?[1]).tag());
            }
        }
        // Inline values are far apart.
        let is_stored = Id::from_parts(largest.1, 0).is_stored();
        Ok((total, if is_stored { Domain { tag: largest.1, buckets: runs.shard() } } else { Domain::EMPTY }))
    }

    /// Calls `visit` with the keys, values and graphs of one batch after another, until that returns false.
    fn read(&self, runs: &Snapshot, mut visit: impl FnMut(&[Id], &[Id], &[Id]) -> bool) -> Result<bool> {
        let mut scan = runs.scan(self.order, 1, vec![[self.predicate, Id(0), Id(0)]]);
        let mut matches = Matches::default();
        while scan.next(&mut matches, READ_ROWS)? {
            let [_, keys, values, graphs] = &matches.columns;
            if !visit(keys, values, graphs) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Recipe for Predicate {
    type Output = Lists;

    fn list(&self) -> Option<Order> {
        Some(self.order)
    }

    fn work(&self, runs: &Snapshot) -> Result<Option<u64>> {
        let times = (runs.0.runs().index(self.order).len() as u64).min(MERGING_TIMES_MAX);
        Ok(Some(self.size(runs)?.0 * times))
    }

    /// It reads the entries twice, first to learn their shape.
    fn make(&self, runs: &Snapshot, room: &mut Room<'_>) -> Result<Option<Lists>> {
        let (entries, domain) = self.size(runs)?;
        let (mut shape, mut width) = (Shape::new(domain), 0);
        let is_fit = entries <= u32::MAX.into()
            && self.read(runs, |keys, values, graphs| {
                shape.add(keys, values);
                let graph = *shape.graph.get_or_insert(graphs[0]);
                graphs.iter().all(|it| *it == graph)
                    && (std::mem::replace(&mut width, shape.width()) == width || room.has(entries * width))
            })?;
        shape.leave_out_sparse_keys();
        if !is_fit || !room.take(shape.bytes()) {
            return Ok(None);
        }
        let mut filling = Filling::new(shape);
        self.read(runs, |keys, values, _| {
            filling.add(keys, values);
            true
        })?;
        Ok(Some(filling.finish()))
    }

    fn graph(&self, lists: &Lists) -> Option<Id> {
        // Empty lists name the default graph, and hold after any clear.
        Some(lists.graph)
    }
}

/// What a first reading finds.
struct Shape {
    graph: Option<Id>,
    domain: Domain,
    positions: Range<u64>,
    /// Of the domain, and of the strays.
    keys: [u64; 2],
    entries: [u64; 2],
    last_key: Option<Id>,
    least: u64,
    most: u64,
    /// `None` once there are too many.
    codes: Option<FxHashMap<Id, u16>>,
}

impl Shape {
    fn new(domain: Domain) -> Self {
        let (graph, positions, keys, entries, last_key, most) = Default::default();
        let codes = Some(FxHashMap::default());
        Self { graph, domain, positions, keys, entries, last_key, least: u64::MAX, most, codes }
    }

    fn add(&mut self, keys: &[Id], values: &[Id]) {
        for of_key in keys.chunk_by(|a, b| a == b) {
            let (key, is_stray) = (of_key[0], !self.domain.contains(of_key[0]));
            if !is_stray {
                let position = self.domain.position(key);
                self.positions =
                    if self.keys[0] == 0 { position } else { self.positions.start }..position + 1;
            }
            self.keys[usize::from(is_stray)] += u64::from(self.last_key.replace(key) != Some(key));
            self.entries[usize::from(is_stray)] += of_key.len() as u64;
        }
        (self.least, self.most) = values
            .iter()
            .fold((self.least, self.most), |(least, most), id| (least.min(id.0), most.max(id.0)));
        if let Some(codes) = &mut self.codes {
            for value in values {
                let next = codes.len() as u16;
                codes.entry(*value).or_insert(next);
            }
        }
        self.codes.take_if(|codes| codes.len() > CODES_MAX);
    }

    /// Makes all keys strays, if their bitmap would be far larger than that.
    fn leave_out_sparse_keys(&mut self) {
        if self.words() > 16 * self.keys[0] + 1024 {
            let as_strays = |[own, strays]: [u64; 2]| [0, own + strays];
            (self.keys, self.entries) = (as_strays(self.keys), as_strays(self.entries));
            (self.domain, self.positions) = (Domain::EMPTY, 0..0);
        }
    }

    /// The bytes of a value.
    fn width(&self) -> u64 {
        match &self.codes {
            Some(codes) if codes.len() <= 256 => 1,
            Some(_) => 2,
            None if self.most - self.least <= u32::MAX.into() => 4,
            None => 8,
        }
    }

    fn words(&self) -> u64 {
        (self.positions.end - self.positions.start) / 32 + 2
    }

    fn starts(&self) -> u64 {
        if self.keys[0] == self.entries[0] { 0 } else { self.keys[0] + 1 }
    }

    fn values(&self) -> u64 {
        self.entries[0] + self.entries[1] + STRIDE_MAX as u64
    }

    fn bytes(&self) -> u64 {
        let table = self.codes.as_ref().map_or(0, |codes| codes.len() as u64);
        let values = self.width() * self.values();
        8 * (self.words() + table) + 4 * self.starts() + 16 * self.keys[1] + values
    }
}

/// Lists that a second reading fills.
struct Filling {
    lists: Lists,
    codes: FxHashMap<Id, u16>,
    has_starts: bool,
    keys: u32,
    /// Where the next entry goes, if it is of the domain and if it is a stray's.
    next: [u32; 2],
    last_key: Option<Id>,
}

impl Filling {
    fn new(shape: Shape) -> Self {
        let (entries, width) = (shape.values() as usize, shape.width());
        let (words, starts) = (shape.words() as usize, shape.starts() as usize);
        let codes = shape.codes.unwrap_or_default();
        let mut table = vec![Id(0); codes.len()];
        codes.iter().for_each(|(id, code)| table[usize::from(*code)] = *id);
        let lists = Lists {
            graph: shape.graph.unwrap_or_default(),
            domain: shape.domain,
            least_position: shape.positions.start,
            words: vec![Word::default(); words],
            starts: Vec::with_capacity(starts),
            strays: Vec::with_capacity(shape.keys[1] as usize),
            values: match width {
                1 => Values::Bytes(vec![0; entries], table),
                2 => Values::Shorts(vec![0; entries], table),
                4 => Values::Offsets(vec![0; entries], shape.least),
                _ => Values::Whole(vec![Id(0); entries]),
            },
        };
        Self {
            lists,
            codes,
            has_starts: starts > 0,
            keys: 0,
            next: [0, shape.entries[0] as u32],
            last_key: None,
        }
    }

    fn add(&mut self, keys: &[Id], mut values: &[Id]) {
        let (domain, lists, codes) = (self.lists.domain, &mut self.lists, &self.codes);
        for alike in keys.chunk_by(|a, b| domain.contains(*a) == domain.contains(*b)) {
            let is_stray = !domain.contains(alike[0]);
            let (first, next) =
                (self.next[usize::from(is_stray)] as usize, &mut self.next[usize::from(is_stray)]);
            for of_key in alike.chunk_by(|a, b| a == b) {
                let (key, start) = (of_key[0], *next);
                *next += of_key.len() as u32;
                match (self.last_key.replace(key) != Some(key), is_stray) {
                    (true, false) => {
                        let bit = domain.position(key) - lists.least_position;
                        let word = &mut lists.words[(bit / 32) as usize];
                        word.rank = if word.bits == 0 { self.keys } else { word.rank };
                        word.bits |= 1 << (bit % 32);
                        lists.starts.extend(self.has_starts.then_some(start));
                        self.keys += 1;
                    }
                    (false, false) => {}
                    (true, true) => lists.strays.push((key, start..*next)),
                    (false, true) => lists.strays.last_mut().expect("the key has been seen").1.end = *next,
                }
            }
            let ids = values.split_off(..alike.len()).expect("each key has a value");
            match &mut lists.values {
                Values::Bytes(all, _) => {
                    all[first..].iter_mut().zip(ids).for_each(|(to, id)| *to = codes[id] as u8)
                }
                Values::Shorts(all, _) => {
                    all[first..].iter_mut().zip(ids).for_each(|(to, id)| *to = codes[id])
                }
                Values::Offsets(all, least) => {
                    all[first..].iter_mut().zip(ids).for_each(|(to, id)| *to = (id.0 - *least) as u32);
                }
                Values::Whole(all) => all[first..][..ids.len()].copy_from_slice(ids),
            }
        }
    }

    fn finish(mut self) -> Lists {
        self.lists.starts.extend(self.has_starts.then_some(self.next[0]));
        self.lists
    }
}

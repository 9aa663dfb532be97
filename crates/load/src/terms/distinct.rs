//! The distinct terms of one partition, in order, however many they are: an external merge sort.
//!
//! The partition's segments are taken into a table until that is full, and its terms are then written out in order as a
//! [`Batch`]. The batches are merged, and the result is handed on a [`Window`] at a time.
//!
//! Terms are ordered by the beginning of their text and then by their hash, so the merge holds no long term but the one
//! that it is taking.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io::{self, BufReader, BufWriter, Read, Write};

use hexad_model::{Band, Bands, Bucket, Result, TermKind, TermList, TermRef};

use crate::input::chunk::segment_terms;
use crate::scratch::{Extent, Extents, Scratch, WRITE_BYTES};
use crate::term_table::TermTable;

/// Nearly every IRI is shorter, and so is ordered by all of its text.
const PREFIX_BYTES_MAX: usize = 256;
const _: () = assert!(PREFIX_BYTES_MAX >= Band::PREFIX_BYTES_MAX + char::MAX.len_utf8());
const READ_BYTES_MIN: usize = 1 << 10;
const READ_BYTES_MAX: usize = 64 << 10;
/// What a table's term takes while the table is sorted.
const SORTED_TERM_BYTES: usize = size_of::<Key<&str>>() + size_of::<Ranked>();
/// So few terms are sorted by comparing their texts.
const COMPARED_TERMS_MAX: usize = 6;
/// What a window's use takes, with the ids that go with its term.
const USE_BYTES: usize = 40;

/// Neighbouring segments, whose terms were numbered in one table.
pub(super) struct Batch {
    pub term_count: usize,
    pub segment_count: usize,
}

/// The next distinct terms, sorted by bucket and kind.
#[derive(Default)]
pub(super) struct Window {
    pub terms: TermList,
    /// One for each term in each batch that has it: the batch, the term's number there, and its position in `terms`.
    pub uses: Vec<[u32; 3]>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Key<Text> {
    bucket: Bucket,
    kind: TermKind,
    prefix: Text,
    hash: u64,
}

impl<Text: AsRef<str>> Key<Text> {
    fn new(prefix: Text, hash: u64, bands: &Bands) -> Self {
        let kind = TermRef::from_encoded(prefix.as_ref()).kind();
        Self { bucket: bands.bucket_by_hash(prefix.as_ref(), hash), kind, prefix, hash }
    }
}

/// Cuts the segments into batches, for a `table` of about `bytes_max` and one segment. Each comes with its sorted terms,
/// which go to `sorted`. The number of each term of each segment goes to `kept`.
pub(super) fn sort(
    segments: Extents,
    bands: &Bands,
    table: &mut TermTable,
    bytes_max: usize,
    kept: &Scratch,
    sorted: &mut Scratch,
) -> Result<(Vec<(Batch, Extent)>, Extents)> {
    let (mut batches, mut segments) = (Vec::new(), segments.iter().peekable());
    let mut numbers = Extents::default();
    while segments.peek().is_some() {
        table.clear();
        let first = numbers.len();
        while let Some(segment) =
            segments.next_if(|_| table.size_bytes() + table.len() * SORTED_TERM_BYTES <= bytes_max)
        {
            let mut of_segment = Vec::new();
            table.number(segment_terms(&segment?.read_compressed()?), &mut of_segment);
            numbers.push(kept.put(bytemuck::cast_slice(&of_segment))?)?;
        }
        batches.push((
            Batch { term_count: table.len(), segment_count: numbers.len() - first },
            write_sorted(table, bands, sorted)?,
        ));
    }
    Ok((batches, numbers))
}

/// Eight bytes of a key, and its position among the keys.
type Ranked = (u64, u32);

/// Sorts by eight bytes at a time. Terms have long beginnings in common, which a comparison would pass each time.
fn in_order(keys: &[Key<&str>]) -> Vec<Ranked> {
    fn sort_from(depth: usize, ranked: &mut [Ranked], keys: &[Key<&str>]) {
        if ranked.len() <= COMPARED_TERMS_MAX || depth >= PREFIX_BYTES_MAX {
            return ranked.sort_unstable_by_key(|&(_, position)| &keys[position as usize]);
        }
        for (word, position) in ranked.iter_mut() {
            let rest = keys[*position as usize].prefix.as_bytes().get(depth..).unwrap_or_default();
            let padded = || std::array::from_fn(|index| rest.get(index).copied().unwrap_or(0));
            *word = u64::from_be_bytes(rest.first_chunk().copied().unwrap_or_else(padded));
        }
        sort_by_word(depth + size_of::<u64>(), ranked, keys);
    }

    fn sort_by_word(next_depth: usize, ranked: &mut [Ranked], keys: &[Key<&str>]) {
        ranked.sort_unstable_by_key(|&(word, _)| word);
        ranked.chunk_by_mut(|a, b| a.0 == b.0).for_each(|equal| sort_from(next_depth, equal, keys));
    }

    let places = keys.iter().map(|key| u64::from(key.bucket) << u8::BITS | key.kind as u64);
    let mut ranked = Vec::from_iter(places.zip(0..));
    sort_by_word(0, &mut ranked, keys);
    ranked
}

/// Each term is written as its hash, its number, the lengths of its prefix and of the rest, and its text.
fn write_sorted(table: &TermTable, bands: &Bands, scratch: &mut Scratch) -> io::Result<Extent> {
    let keys = table.iter().map(|term| {
        let text = term.encoded();
        Key::new(&text[..text.floor_char_boundary(PREFIX_BYTES_MAX)], term.stable_hash(), bands)
    });
    let keys = Vec::from_iter(keys);
    let mut output = BufWriter::with_capacity(WRITE_BYTES, &*scratch);
    for (_, number) in in_order(&keys) {
        let Key { prefix, hash, .. } = keys[number as usize];
        let text = table.get(number as usize).encoded();
        output.write_all(bytemuck::bytes_of(&hash))?;
        output.write_all(bytemuck::bytes_of(&[
            number,
            prefix.len() as u32,
            (text.len() - prefix.len()) as u32,
        ]))?;
        output.write_all(text.as_bytes())?;
    }
    output.into_inner().map_err(io::IntoInnerError::into_error)?.end_stream()
}

/// A batch's next term, of which only the prefix has been read.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Head {
    key: Key<String>,
    batch: u32,
    number: u32,
    unread_bytes: u32,
}

impl Head {
    /// `None` at the batch's end. It reuses the memory of `spare`.
    fn read(
        input: &mut BufReader<Extent>,
        batch: u32,
        bands: &Bands,
        spare: String,
    ) -> io::Result<Option<Self>> {
        if input.buffer().is_empty() && input.get_ref().len() == 0 {
            return Ok(None);
        }
        let (mut hash, mut fields) = (0u64, [0u32; 3]);
        input.read_exact(bytemuck::bytes_of_mut(&mut hash))?;
        input.read_exact(bytemuck::bytes_of_mut(&mut fields))?;
        let [number, prefix_bytes, unread_bytes] = fields;
        let prefix = read_text(input, spare, 0, prefix_bytes)?;
        Ok(Some(Self { key: Key::new(prefix, hash, bands), batch, number, unread_bytes }))
    }
}

/// The first `kept_bytes` of `text`, and then the next `bytes` of `input`.
fn read_text(input: &mut impl Read, text: String, kept_bytes: usize, bytes: u32) -> io::Result<String> {
    let mut text = text.into_bytes();
    text.resize(kept_bytes + bytes as usize, 0);
    input.read_exact(&mut text[kept_bytes..])?;
    String::from_utf8(text).map_err(io::Error::other)
}

/// Merges the batches' `sorted` terms into windows of about `bytes_max`. Its buffers take about as much again.
pub(super) fn merge(
    sorted: Vec<Extent>,
    bands: &Bands,
    bytes_max: usize,
    mut emit: impl FnMut(Window) -> Result<()>,
) -> Result<()> {
    let read_bytes = (bytes_max / sorted.len().max(1)).clamp(READ_BYTES_MIN, READ_BYTES_MAX);
    let mut inputs =
        Vec::from_iter(sorted.into_iter().map(|terms| BufReader::with_capacity(read_bytes, terms)));
    let mut heads = BinaryHeap::new();
    for (batch, input) in (0..).zip(&mut inputs) {
        heads.extend(Head::read(input, batch, bands, String::new())?.map(Reverse));
    }
    // Different terms may share a key. So a repeat is looked for among all that have the latest hash.
    let (mut window, mut hash, mut first_with_hash) = (Window::default(), None, 0);
    while let Some(mut least) = heads.peek_mut() {
        let Head { ref mut key, batch, number, unread_bytes } = least.0;
        if hash.replace(key.hash) != Some(key.hash) {
            if window.terms.size_bytes() + window.uses.len() * USE_BYTES > bytes_max {
                emit(std::mem::take(&mut window))?;
            }
            first_with_hash = window.terms.len();
        }
        let (input, prefix_bytes) = (&mut inputs[batch as usize], key.prefix.len());
        let text = read_text(input, std::mem::take(&mut key.prefix), prefix_bytes, unread_bytes)?;
        let (term, Window { terms, uses }) = (TermRef::from_encoded(&text), &mut window);
        let position =
            (first_with_hash..terms.len()).find(|&it| terms.get(it) == term).unwrap_or_else(|| {
                terms.push(term);
                terms.len() - 1
            });
        uses.push([batch, number, position as u32]);
        match Head::read(input, batch, bands, text)? {
            Some(next) => least.0 = next,
            None => drop(PeekMut::pop(least)),
        }
    }
    if window.uses.is_empty() { Ok(()) } else { emit(window) }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use proptest::prelude::*;

    use super::*;
    use crate::input::chunk::push_segment_term;
    use crate::scratch::ScratchSpace;

    /// Some share all of their prefix, which for some ends within a character.
    fn term() -> impl Strategy<Value = String> {
        ("[<_\"]a?", prop_oneof![Just(0), 126..130usize], 0..40)
            .prop_map(|(start, length, end)| format!("{start}{}{end}", "é".repeat(length)))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]
        #[test]
        fn gives_each_term_once_in_bounded_windows_and_leads_back_to_every_use(
            segments in prop::collection::vec(prop::collection::vec(term(), 0..60), 0..20),
            bytes_max in 0usize..20_000,
        ) {
            let space = ScratchSpace::new(std::env::temp_dir());
            let (kept, mut sorted) = (space.create()?, space.create()?);
            let put = |terms: &Vec<String>| {
                let mut segment = Vec::new();
                terms.iter().for_each(|term| push_segment_term(&mut segment, TermRef::from_encoded(term)));
                kept.put_compressed(&segment).unwrap()
            };
            let bands = Bands::new(vec![Band::new("<aéé", 4090, 32)], 1).unwrap();
            let (batches, numbers) = sort(segments.iter().map(put).collect(), &bands, &mut TermTable::default(), bytes_max, &kept, &mut sorted)?;
            let (batches, sorted): (Vec<_>, Vec<_>) = batches.into_iter().unzip();
            let (mut terms, mut used) = (Vec::new(), BTreeMap::new());
            merge(sorted, &bands, bytes_max, |window| {
                assert!(window.terms.size_bytes() < bytes_max + 2 * PREFIX_BYTES_MAX);
                terms.extend(window.terms.iter().map(TermRef::to_owned));
                for [batch, number, position] in window.uses {
                    used.insert((batch, number), window.terms.get(position as usize).encoded().to_owned());
                }
                Ok(())
            })?;
            prop_assert!(terms.is_sorted_by_key(|term| (bands.bucket(term.as_ref()), term.as_ref().kind())));
            prop_assert_eq!(terms.len(), BTreeSet::from_iter(segments.iter().flatten()).len());
            let (mut rebuilt, mut numbers) = (Vec::new(), numbers.iter());
            for (batch, Batch { segment_count, .. }) in (0..).zip(batches) {
                for numbers in numbers.by_ref().take(segment_count) {
                    let numbers: Vec<u32> = bytemuck::pod_collect_to_vec(&numbers?.read_all()?);
                    rebuilt.push(Vec::from_iter(numbers.into_iter().map(|number| used[&(batch, number)].clone())));
                }
            }
            prop_assert_eq!(rebuilt, segments);
        }
    }
}

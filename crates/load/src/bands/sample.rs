//! How much of a store each prefix of an IRI would take, judging by a sample.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use hexad_model::{Band, Result, TermKind, TermRef};
use rustc_hash::FxHashMap;

use crate::hubs::HUB_ONE_IN;
use crate::input::chunk::{LocalQuad, Parsed, segment_terms};

/// A prefix ends with one of these.
const SEPARATORS: [char; 4] = ['/', '#', '_', ':'];
const SEPARATORS_MAX: usize = 12;
/// A prefix with fewer terms in a chunk is forgotten. Most are part of one thing's name.
const CHUNK_TERMS_MIN: u64 = 8;
/// The same if it has less than one entry for so many of the chunk's quads. This bounds the memory.
const CHUNK_QUADS_PER_ENTRY_MAX: u64 = 4096;

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Weight {
    /// Different terms. One that is in several chunks is counted in each.
    pub terms: u64,
    /// The quads that have one of them as their subject.
    pub as_subject: u64,
    /// Each quad has an entry with its subject, and one with its object. That of a hub is with the subject too.
    pub entries: u64,
}

impl Weight {
    /// In entries. An IRI takes about as much of the dictionary as one entry takes of the indexes.
    pub fn size(self) -> f64 {
        (self.entries + self.terms) as f64
    }
}

impl AddAssign for Weight {
    fn add_assign(&mut self, other: Self) {
        self.terms += other.terms;
        self.as_subject += other.as_subject;
        self.entries += other.entries;
    }
}

#[derive(Default)]
pub(super) struct Sample {
    pub quads: u64,
    /// Encoded, and so beginning with `<`.
    pub prefixes: BTreeMap<String, Weight>,
}

impl Sample {
    pub fn of(parsed: &Parsed) -> Result<Self> {
        let mut sample = Self::default();
        for (index, chunk) in parsed.chunks.iter().enumerate() {
            let segments = parsed.segments.iter().map(|segments| segments[index].read_compressed());
            let segments = segments.collect::<Result<Vec<_>, _>>()?;
            let terms = Vec::from_iter(segments.iter().flat_map(|segment| segment_terms(segment)));
            sample.add(&terms, &bytemuck::pod_collect_to_vec(&chunk.quads.read_all()?));
        }
        Ok(sample)
    }

    /// The numbers in `quads` count through `terms`, and then through values that need no dictionary.
    pub fn add(&mut self, terms: &[TermRef<'_>], quads: &[LocalQuad]) {
        let count = quads.iter().flatten().map(|&number| number as usize + 1).max().unwrap_or(0);
        let mut as_object = vec![0u64; count];
        quads.iter().for_each(|quad| as_object[quad[2] as usize] += 1);
        // In a small sample, being seen a few times says nothing.
        let hub_min = (quads.len() as u64 / HUB_ONE_IN).max(32);
        let mut weights = vec![Weight { terms: 1, ..Weight::default() }; count];
        for &[subject, _, object, _] in quads {
            weights[subject as usize] += Weight { terms: 0, as_subject: 1, entries: 1 };
            weights[if as_object[object as usize] >= hub_min { subject } else { object } as usize].entries +=
                1;
        }

        let mut prefixes = FxHashMap::<&str, Weight>::default();
        for (term, weight) in terms.iter().zip(weights).filter(|(term, _)| term.kind() == TermKind::Iri) {
            let text = term.encoded();
            let ends = text.match_indices(SEPARATORS).map(|(position, _)| position + 1).take(SEPARATORS_MAX);
            for end in ends.take_while(|&end| end <= Band::PREFIX_BYTES_MAX) {
                *prefixes.entry(&text[..end]).or_default() += weight;
            }
        }
        let entries_min = quads.len() as u64 / CHUNK_QUADS_PER_ENTRY_MAX;
        for (prefix, weight) in prefixes {
            if weight.terms >= CHUNK_TERMS_MIN && weight.entries >= entries_min {
                *self.prefixes.entry(prefix.to_owned()).or_default() += weight;
            }
        }
        self.quads += quads.len() as u64;
    }
}

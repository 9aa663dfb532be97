//! How much of a store each prefix of an IRI, and the literals, would take, judging by a sample.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use hexad_model::{Band, Id, Result, TermKind, TermRef};
use hexad_store::DictionaryWriter;
use rustc_hash::FxHashMap;

use crate::hubs::HUB_ONE_IN;
use crate::input::chunk::{LocalQuad, Parsed, segment_terms};

/// A prefix ends with one of these.
const SEPARATORS: [char; 4] = ['/', '#', '_', ':'];
const SEPARATORS_MAX: usize = 12;
/// A prefix with fewer terms in a chunk is forgotten. Most are part of one thing's name.
const CHUNK_TERMS_MIN: u64 = 8;
/// The same if it is in less than this share of the chunk's quads. This bounds the memory.
const CHUNK_SHARE_MIN: f64 = 0.000_25;
/// About what a quad takes in the three orderings of its subject's shard.
const SUBJECT_BYTES: f64 = 14.0;

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Weight {
    /// Different terms. One that is in several chunks is counted in each.
    pub terms: u64,
    /// The quads that have one of them as their subject, and as an object that is no hub.
    pub as_subject: u64,
    pub as_object: u64,
    /// Those of the former whose object is a hub, and so has its entries with the subject.
    pub with_hub: u64,
    /// What they take of the dictionary, if they are literals.
    pub text_bytes: u64,
}

impl Weight {
    pub fn quads(self) -> f64 {
        (self.as_subject + self.as_object) as f64
    }

    /// On disk, an object's entries take about 0.75 of a subject's. They count double, because a hop arrives there.
    /// The text of IRIs is left out: it is small beside them, and in a sample most IRIs are only mentioned.
    pub fn size(self) -> f64 {
        self.as_subject as f64
            + 1.5 * self.as_object as f64
            + 0.3 * self.with_hub as f64
            + self.text_bytes as f64 / SUBJECT_BYTES
    }
}

impl AddAssign for Weight {
    fn add_assign(&mut self, other: Self) {
        self.terms += other.terms;
        self.as_subject += other.as_subject;
        self.as_object += other.as_object;
        self.with_hub += other.with_hub;
        self.text_bytes += other.text_bytes;
    }
}

#[derive(Default)]
pub(super) struct Sample {
    pub quads: u64,
    /// Encoded, and so beginning with `<`.
    pub prefixes: BTreeMap<String, Weight>,
    pub literals: Weight,
}

impl Sample {
    pub fn of(parsed: &Parsed) -> Result<Self> {
        let mut sample = Self::default();
        for (index, chunk) in parsed.chunks.iter().enumerate() {
            let segments = parsed.segments.iter().map(|segments| segments.get(index)?.read_compressed());
            let segments = segments.collect::<Result<Vec<_>, _>>()?;
            let terms = Vec::from_iter(segments.iter().flat_map(|segment| segment_terms(segment)));
            sample.add(&terms, &bytemuck::pod_collect_to_vec(&chunk.quads.read_all()?))?;
        }
        Ok(sample)
    }

    /// The numbers in `quads` count through `terms`, and then through values that need no dictionary.
    pub fn add(&mut self, terms: &[TermRef<'_>], quads: &[LocalQuad]) -> Result<()> {
        let count = quads.iter().flatten().map(|&number| number as usize + 1).max().unwrap_or(0);
        let mut as_object = vec![0u64; count];
        quads.iter().for_each(|quad| as_object[quad[2] as usize] += 1);
        // In a small sample, being seen a few times says nothing.
        let hub_min = (quads.len() as u64 / HUB_ONE_IN).max(32);
        let mut weights = vec![Weight { terms: 1, ..Weight::default() }; count];
        for &[subject, _, object, _] in quads {
            weights[subject as usize].as_subject += 1;
            if as_object[object as usize] >= hub_min {
                weights[subject as usize].with_hub += 1;
            } else {
                weights[object as usize].as_object += 1;
            }
        }

        let mut literals =
            Vec::from_iter(terms.iter().zip(&weights).filter(|(term, _)| term.kind() == TermKind::Literal));
        // In an order that does not depend on the cluster, nor put like texts side by side.
        literals.sort_by_cached_key(|(term, _)| term.stable_hash());
        let mut dictionary = DictionaryWriter::new(Vec::new());
        for (term, weight) in literals {
            dictionary.push(Id::stored(TermKind::Literal, 0, self.literals.terms), *term)?;
            self.literals += *weight;
        }
        self.literals.text_bytes += dictionary.finish()?.len() as u64;

        let mut prefixes = FxHashMap::<&str, Weight>::default();
        for (term, weight) in terms.iter().zip(weights).filter(|(term, _)| term.kind() == TermKind::Iri) {
            let text = term.encoded();
            let ends = text.match_indices(SEPARATORS).map(|(position, _)| position + 1).take(SEPARATORS_MAX);
            for end in ends.take_while(|&end| end <= Band::PREFIX_BYTES_MAX) {
                *prefixes.entry(&text[..end]).or_default() += weight;
            }
        }
        let quads_min = quads.len() as f64 * CHUNK_SHARE_MIN;
        for (prefix, weight) in prefixes {
            if weight.terms >= CHUNK_TERMS_MIN && weight.quads() >= quads_min {
                *self.prefixes.entry(prefix.to_owned()).or_default() += weight;
            }
        }
        self.quads += quads.len() as u64;
        Ok(())
    }
}

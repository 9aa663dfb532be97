//! Which bucket a term belongs to.
//!
//! Hashing alone scatters every hop of a query over all shards, although a hop ends in one kind of thing. A *band* is a
//! range of buckets for the terms that begin with one prefix, so a hop to those wakes only the band's shards. Any other
//! term is hashed over all buckets.
//!
//! An id holds its bucket for good, so bands are set once, before the first term is numbered.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{BUCKETS, Bucket, Commit, Error, Format, Result, TermRef};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Band {
    /// The beginning of its terms, as they are [encoded](TermRef::encoded).
    pub prefix: String,
    pub start: Bucket,
    /// Its number of buckets. After the last bucket it goes on with the first. Bands may overlap.
    pub width: Bucket,
}

impl Band {
    /// Splits can spread a band over this many shards at least, however much it outgrows its sample.
    pub const WIDTH_MIN: Bucket = 32;
    pub const PREFIX_BYTES_MAX: usize = 200;
}

/// The default has none, and hashes every term.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bands {
    /// Sorted by prefix. No prefix begins with another.
    list: Option<Arc<[Band]>>,
    /// The commit that set them. No earlier one has a term.
    since: Commit,
}

impl Bands {
    pub const NONE: Self = Self { list: None, since: 0 };
    /// The first format that has them.
    pub const SINCE: Format = Format::V14;
    /// Every node holds them, in each of its layouts.
    pub const COUNT_MAX: usize = 256;

    pub fn new(mut list: Vec<Band>, since: Commit) -> Result<Self> {
        list.sort_by(|a, b| a.prefix.cmp(&b.prefix));
        let is_sound = |band: &Band| {
            (1..=Band::PREFIX_BYTES_MAX).contains(&band.prefix.len())
                && usize::from(band.start) < BUCKETS
                && (Band::WIDTH_MIN..=BUCKETS as Bucket).contains(&band.width)
        };
        let problem = if !(1..=Self::COUNT_MAX).contains(&list.len()) {
            format!("a cluster has from 1 to {} bands, not {}", Self::COUNT_MAX, list.len())
        } else if let Some(band) = list.iter().find(|band| !is_sound(band)) {
            format!("the band of {:.200?} has a prefix or buckets that are out of bounds", band.prefix)
        } else if let Some(pair) = list.windows(2).find(|pair| pair[1].prefix.starts_with(&pair[0].prefix)) {
            format!("the terms that begin with {:?} would be in two bands", pair[1].prefix)
        } else {
            return Ok(Self { list: Some(list.into()), since });
        };
        Err(Error::Invalid(problem))
    }

    pub fn is_empty(&self) -> bool {
        self.list.is_none()
    }

    pub fn list(&self) -> &[Band] {
        self.list.as_deref().unwrap_or_default()
    }

    pub fn since(&self) -> Commit {
        self.since
    }

    /// Those of the snapshot of `commit`. All nodes that work on one query agree on these, even if bands are set meanwhile.
    pub fn at(&self, commit: Commit) -> Self {
        if commit >= self.since { self.clone() } else { Self::NONE }
    }

    /// The same, for a history that goes on from `commit`, which may be before they were set.
    pub fn in_force_by(&self, commit: Commit) -> Self {
        Self { since: self.since.min(commit), list: self.list.clone() }
    }

    /// The bucket of a term that is not inline.
    #[inline]
    pub fn bucket(&self, term: TermRef<'_>) -> Bucket {
        self.bucket_by_hash(term.encoded(), term.stable_hash())
    }

    /// As [`Bands::bucket`], given the term's hash and at least the first [`Band::PREFIX_BYTES_MAX`] bytes of its text.
    #[inline]
    pub fn bucket_by_hash(&self, text: &str, stable_hash: u64) -> Bucket {
        let list = self.list();
        let nearest = list[..list.partition_point(|band| band.prefix.as_str() <= text)].last();
        let position = match nearest.filter(|band| text.starts_with(&band.prefix)) {
            // The dictionary tells the terms of a bucket apart by the upper half of the hash.
            Some(band) => {
                u64::from(band.start) + ((u64::from(stable_hash as u32) * u64::from(band.width)) >> 32)
            }
            None => stable_hash,
        };
        (position % BUCKETS as u64) as Bucket
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Term;

    fn band(prefix: &str, start: Bucket, width: Bucket) -> Band {
        Band { prefix: prefix.into(), start, width }
    }

    #[test]
    fn a_prefix_fills_its_band_and_other_terms_are_hashed() {
        let bands = Bands::new(vec![band("<urn:b:", 4080, 32), band("<urn:a:", 100, 40)], 5).unwrap();
        let terms = |prefix: &'static str| (0..2000).map(move |it| Term::iri(&format!("{prefix}{it}")));
        let buckets = |prefix| BTreeSet::from_iter(terms(prefix).map(|term| bands.bucket(term.as_ref())));
        assert_eq!(buckets("urn:a:"), (100..140).collect());
        assert_eq!(buckets("urn:b:"), (4080..4096).chain(0..16).collect());
        for term in ["urn:", "urn:a", "urn:aa:", "urn:c:"].into_iter().flat_map(terms) {
            assert_eq!(bands.bucket(term.as_ref()), term.as_ref().hashed_bucket());
        }
        assert_eq!((bands.at(4), bands.at(5)), (Bands::NONE, bands));
    }

    #[test]
    fn ambiguous_and_misshapen_bands_are_refused() {
        let many = (0..=Bands::COUNT_MAX).map(|it| band(&format!("<{it}/"), 0, 64)).collect();
        let nested = vec![band("<a/", 0, 64), band("<b", 0, 64), band("<a/b/", 0, 64)];
        let long = band(&"x".repeat(Band::PREFIX_BYTES_MAX + 1), 0, 64);
        let single = [band("", 0, 64), band("<", 4096, 64), band("<", 0, 0), band("<", 0, 4097), long];
        for list in [Vec::new(), many, nested].into_iter().chain(single.map(|it| vec![it])) {
            assert!(matches!(Bands::new(list, 1), Err(Error::Invalid(_))));
        }
    }
}

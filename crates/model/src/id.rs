//! A term's 64-bit id.
//!
//! ```text
//! stored or temporary:  tag:4 | counter:48 | bucket:12
//! inline:               tag:4 | value:60
//! ```
//!
//! The bucket is a hash of the term and says which shard owns it. The counter is dense within one kind and
//! bucket. With the bucket in the *low* bits, the ids of one kind are dense across the whole store, so a
//! column of them packs into about `log2(terms)` bits with no further work.

use serde::{Deserialize, Serialize};

const BUCKET_BITS: u32 = 12;
const TEMPORARY_TAG_OFFSET: u64 = 3;
const FIRST_INLINE_TAG: u64 = 8;

/// The number of hash buckets, and so the most shards that a cluster can have.
pub const BUCKETS: usize = 1 << BUCKET_BITS;

/// A hash bucket, below [`BUCKETS`].
pub type Bucket = u16;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TermKind {
    Iri = 1,
    Blank = 2,
    Literal = 3,
}

impl TermKind {
    pub const ALL: [Self; 3] = [Self::Iri, Self::Blank, Self::Literal];
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(transparent)]
pub struct Id(pub u64);

impl Id {
    /// The number of bits below the tag.
    pub const PAYLOAD_BITS: u32 = 60;
    /// A variable without a value.
    pub const UNBOUND: Self = Self(0);
    /// The graph column of a triple in the default graph.
    pub const DEFAULT_GRAPH: Self = Self(0);
    /// Sorts after the id of every term.
    pub const MAX: Self = Self(u64::MAX);

    /// The id of a term in the dictionary.
    #[inline]
    pub fn stored(kind: TermKind, bucket: Bucket, counter: u64) -> Self {
        Self::from_parts(kind as u64, counter << BUCKET_BITS | u64::from(bucket))
    }

    /// The id of a term that one query computed and the dictionary does not hold. It is never written to an
    /// index, and means nothing outside that query.
    #[inline]
    pub fn temporary(kind: TermKind, bucket: Bucket, counter: u64) -> Self {
        Self::from_parts(kind as u64 + TEMPORARY_TAG_OFFSET, counter << BUCKET_BITS | u64::from(bucket))
    }

    /// Goes with the text of a computed term that is used up on the spot, and so needs no id of its own.
    pub fn nameless(kind: TermKind) -> Self {
        Self::temporary(kind, 0, u64::MAX >> (64 - Self::PAYLOAD_BITS + BUCKET_BITS))
    }

    #[inline]
    pub fn from_parts(tag: u64, payload: u64) -> Self {
        debug_assert!(tag < 16 && payload >> Self::PAYLOAD_BITS == 0);
        Self(tag << Self::PAYLOAD_BITS | payload)
    }

    #[inline]
    pub fn tag(self) -> u64 {
        self.0 >> Self::PAYLOAD_BITS
    }

    #[inline]
    pub fn payload(self) -> u64 {
        self.0 & ((1 << Self::PAYLOAD_BITS) - 1)
    }

    /// The position of a stored or temporary id within its kind and bucket.
    #[inline]
    pub fn counter(self) -> u64 {
        self.payload() >> BUCKET_BITS
    }

    #[inline]
    pub fn is_bound(self) -> bool {
        self != Self::UNBOUND
    }

    #[inline]
    pub fn is_stored(self) -> bool {
        matches!(self.tag(), 1..=3)
    }

    #[inline]
    pub fn is_temporary(self) -> bool {
        matches!(self.tag(), 4..=6)
    }

    #[inline]
    pub fn is_inline(self) -> bool {
        self.tag() >= FIRST_INLINE_TAG
    }

    /// `None` for [`Id::UNBOUND`].
    #[inline]
    pub fn kind(self) -> Option<TermKind> {
        match self.tag() {
            0 => None,
            1 | 4 => Some(TermKind::Iri),
            2 | 5 => Some(TermKind::Blank),
            _ => Some(TermKind::Literal),
        }
    }

    /// Where the term lives. An inline value has no bucket bits, so it is hashed.
    #[inline]
    pub fn bucket(self) -> Bucket {
        if self.is_inline() {
            (self.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - BUCKET_BITS)) as Bucket
        } else {
            (self.0 % BUCKETS as u64) as Bucket
        }
    }
}

impl std::fmt::Debug for Id {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "#{:x}:{:x}", self.tag(), self.payload())
    }
}

//! A batch as bytes, for the wire and for spill files.
//!
//! Each column is its least value and, for each row, the difference in as few bits as the largest needs. Ids
//! of one kind are dense, so that is under three bytes an id. A join repeats a row once for each of its matches,
//! so where many values equal the one before, only the changes are kept, with a bit for each row to mark them.

use hexad_model::Id;
use hexad_plan::Var;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::{SmallVec, smallvec};

use super::{Batch, Notes};

/// A decoder must not allocate on a stranger's word.
const CELLS_MAX: usize = 1 << 24;

impl Batch {
    /// A larger batch is cut before it is sent or spilled. Its size follows the memory of the node that made it, and
    /// may be too much for a message, for the decoder, or for the node that gets it.
    pub const ENCODED_BYTES_MAX: usize = 4 << 20;

    /// Whether the decoder would take it whole.
    pub fn is_decodable(&self) -> bool {
        self.len * (self.columns.len() + 1) <= CELLS_MAX
    }
}

/// A wider value might not lie within the eight bytes from its first, so it takes all 64 bits.
const SHIFTED_BITS_MAX: u32 = 56;

/// Bytes on their way out. Those of a few rows need no allocation, and neither does a decoder, which borrows them.
struct Written(SmallVec<[u8; 96]>);

impl Serialize for Written {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

#[derive(Serialize, Deserialize)]
struct Packed<B> {
    least: u64,
    bits: u8,
    bytes: B,
}

#[derive(Serialize, Deserialize)]
enum Column<B> {
    Plain(Packed<B>),
    /// `changes` has a bit for each row, which is set if the row takes the next of the `values`.
    Runs {
        changes: B,
        values: Packed<B>,
    },
}

/// `columns` is a sequence of variables, each with its [`Column`].
#[derive(Serialize, Deserialize)]
struct Encoded<B, C> {
    len: usize,
    columns: C,
    weights: Option<Packed<B>>,
    notes: Option<(Packed<B>, B)>,
}

type Received<'a> = Encoded<&'a [u8], Vec<(Var, Column<&'a [u8]>)>>;

/// Packs each column as it is written, so that one at a time is held twice.
struct Unpacked<'a>(&'a [(Var, Vec<Id>)]);

impl Serialize for Unpacked<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|(var, ids)| (*var, Column::new(ids))))
    }
}

impl Packed<Written> {
    fn new(values: impl ExactSizeIterator<Item = u64> + Clone) -> Self {
        let (least, most) =
            values.clone().fold((u64::MAX, 0), |(least, most), v| (least.min(v), most.max(v)));
        let needed = u64::BITS - most.saturating_sub(least).leading_zeros();
        let bits = if needed > SHIFTED_BITS_MAX { 64 } else { needed as usize };
        let size = (values.len() * bits).div_ceil(8);
        // Eight bytes are written for every value, beginning with the bits left over from the one before.
        let mut written = Written(smallvec![0; size + 8]);
        let (bytes, mut word) = (&mut written.0[..], 0);
        for (row, value) in values.enumerate() {
            let (start, shift) = (row * bits / 8, row * bits % 8);
            word |= (value - least) << shift;
            bytes[start..][..8].copy_from_slice(&word.to_le_bytes());
            word = word.unbounded_shr((shift + bits) as u32 & !7);
        }
        written.0.truncate(size);
        Self { least, bits: bits as u8, bytes: written }
    }
}

impl Packed<&[u8]> {
    fn unpack<T>(&self, len: usize, convert: impl Fn(u64) -> T) -> Option<Vec<T>> {
        let bits = usize::from(self.bits);
        if bits > 64 || self.bytes.len() != (len * bits).div_ceil(8) {
            return None;
        }
        let mask = u64::MAX.unbounded_shr(64 - bits as u32);
        // Eight bytes are read for every value, so the last few are read from a padded copy.
        let (tail_start, mut tail) = (self.bytes.len().saturating_sub(8), [0; 16]);
        tail[..self.bytes.len() - tail_start].copy_from_slice(&self.bytes[tail_start..]);
        let word = |bit: usize| {
            let eight =
                self.bytes.get(bit / 8..bit / 8 + 8).unwrap_or_else(|| &tail[bit / 8 - tail_start..][..8]);
            u64::from_le_bytes(eight.try_into().expect("eight bytes")) >> (bit % 8)
        };
        Some((0..len).map(|row| convert(self.least.wrapping_add(word(row * bits) & mask))).collect())
    }
}

impl Column<Written> {
    fn new(ids: &[Id]) -> Self {
        let runs = 1 + ids.windows(2).filter(|pair| pair[0] != pair[1]).count();
        if runs == 1 || runs * 2 > ids.len() {
            return Self::Plain(Packed::new(ids.iter().map(|id| id.0)));
        }
        // Without a branch, since the ends of runs cannot be predicted.
        let (mut changes, mut values, mut run) = (vec![0u8; ids.len().div_ceil(8)], vec![0; runs], 0);
        let mut previous = ids[0];
        for (byte, ids) in changes.iter_mut().zip(ids.chunks(8)) {
            for (bit, &id) in ids.iter().enumerate() {
                let is_change = std::mem::replace(&mut previous, id) != id;
                *byte |= u8::from(is_change) << bit;
                run += usize::from(is_change);
                values[run] = id.0;
            }
        }
        Self::Runs { changes: Written(changes.into()), values: Packed::new(values.iter().copied()) }
    }
}

impl Column<&[u8]> {
    fn unpack(&self, len: usize) -> Option<Vec<Id>> {
        match self {
            Self::Plain(values) => values.unpack(len, Id),
            Self::Runs { changes, .. } if changes.len() != len.div_ceil(8) => None,
            Self::Runs { changes, values } => {
                let runs = 1 + changes.iter().map(|byte| byte.count_ones() as usize).sum::<usize>();
                let (values, mut run) = (values.unpack(runs, Id)?, 0);
                let value = |row: usize| {
                    run += usize::from(changes[row / 8] >> (row % 8) & 1);
                    values[run]
                };
                Some((0..len).map(value).collect())
            }
        }
    }
}

impl Received<'_> {
    fn decode(self) -> Option<Batch> {
        let len = self.len;
        if len.checked_mul(self.columns.len() + 1)? > CELLS_MAX {
            return None;
        }
        let mut batch = Batch { columns: Vec::with_capacity(self.columns.len()), ..Batch::blank(len) };
        for (var, column) in &self.columns {
            batch.columns.push((*var, column.unpack(len)?));
        }
        if let Some(packed) = self.weights {
            batch.weights = Some(packed.unpack(len, |weight| weight)?);
        }
        if let Some((ends, bytes)) = self.notes {
            let ends = ends.unpack(len, |end| end as u32)?;
            if !ends.is_sorted() || ends.last().map_or(0, |&end| end as usize) != bytes.len() {
                return None;
            }
            batch.notes = Some(Notes { bytes: bytes.into(), ends });
        }
        Some(batch)
    }
}

impl Serialize for Batch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let pack_notes = |notes: &Notes| {
            (
                Packed::new(notes.ends.iter().map(|&end| end.into())),
                Written(SmallVec::from_slice(&notes.bytes)),
            )
        };
        let encoded = Encoded {
            len: self.len,
            columns: Unpacked(&self.columns),
            weights: self.weights.as_ref().map(|weights| Packed::new(weights.iter().copied())),
            notes: self.notes.as_ref().map(pack_notes),
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Batch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Received::deserialize(deserializer)?
            .decode()
            .ok_or_else(|| serde::de::Error::custom("a malformed batch"))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_batch_survives_the_wire(values in vec(any::<u64>(), 0..50), shift in 0..64u32, run in 1..9usize, damage: (usize, u8)) {
            let mut notes = Notes::default();
            values.iter().for_each(|value| notes.push(&value.to_le_bytes()[..(value % 8) as usize]));
            let batch = Batch {
                len: values.len(),
                columns: vec![
                    (7, values.iter().map(|value| Id(value >> shift)).collect()),
                    (8, (0..values.len()).map(|row| Id(values[row - row % run] >> shift)).collect()),
                ],
                weights: Some(values.clone()),
                notes: Some(notes),
            };
            let mut bytes = postcard::to_stdvec(&batch).unwrap();
            assert_eq!(postcard::from_bytes::<Batch>(&bytes).unwrap(), batch);

            let position = damage.0 % bytes.len();
            bytes[position] = damage.1;
            if let Ok(damaged) = postcard::from_bytes::<Batch>(&bytes) {
                assert_eq!(damaged.slice(0..damaged.len).len, damaged.len);
            }
        }
    }
}

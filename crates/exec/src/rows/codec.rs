//! A batch as bytes, for the wire and for spill files.
//!
//! Each column is its least value and, for each row, the difference in as few whole bytes as the largest
//! needs. Ids of one kind are dense, so that is about three bytes an id, at the speed of a copy.

use bytes::Bytes;
use hexad_model::Id;
use hexad_plan::Var;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Batch, Notes};

/// No batch is anywhere near this, and a decoder must not allocate on a stranger's word.
const CELLS_MAX: usize = 1 << 24;

#[derive(Serialize, Deserialize)]
struct Packed {
    least: u64,
    width: u8,
    bytes: Bytes,
}

#[derive(Serialize, Deserialize)]
struct Encoded {
    len: usize,
    columns: Vec<(Var, Packed)>,
    weights: Option<Packed>,
    notes: Option<(Packed, Bytes)>,
}

impl Packed {
    fn new(values: impl ExactSizeIterator<Item = u64> + Clone) -> Self {
        let (least, most) =
            values.clone().fold((u64::MAX, 0), |(least, most), v| (least.min(v), most.max(v)));
        let width = (64 - most.saturating_sub(least).leading_zeros() as usize).div_ceil(8);
        let size = values.len() * width;
        // Every value is written as eight bytes, of which the next overwrites the unused ones.
        let mut bytes = vec![0; size + 8];
        for (row, value) in values.enumerate() {
            bytes[row * width..][..8].copy_from_slice(&(value - least).to_le_bytes());
        }
        bytes.truncate(size);
        Self { least, width: width as u8, bytes: bytes.into() }
    }

    fn unpack<T>(&self, len: usize, convert: impl Fn(u64) -> T) -> Option<Vec<T>> {
        let width = usize::from(self.width);
        if width > 8 || self.bytes.len() != len * width {
            return None;
        }
        let mask = u64::MAX.checked_shr(64 - 8 * width as u32).unwrap_or(0);
        let padded = [&self.bytes[..], &[0; 8]].concat();
        let word =
            |row: usize| u64::from_le_bytes(padded[row * width..][..8].try_into().expect("eight bytes"));
        Some((0..len).map(|row| convert(self.least.wrapping_add(word(row) & mask))).collect())
    }
}

impl Encoded {
    fn decode(self) -> Option<Batch> {
        let len = self.len;
        if len.checked_mul(self.columns.len() + 1)? > CELLS_MAX {
            return None;
        }
        let columns = self.columns.iter().map(|(var, packed)| Some((*var, packed.unpack(len, Id)?)));
        let mut batch = Batch { len, columns: columns.collect::<Option<_>>()?, weights: None, notes: None };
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
            (Packed::new(notes.ends.iter().map(|&end| end.into())), notes.bytes.clone().into())
        };
        let encoded = Encoded {
            len: self.len,
            columns: self
                .columns
                .iter()
                .map(|(var, ids)| (*var, Packed::new(ids.iter().map(|id| id.0))))
                .collect(),
            weights: self.weights.as_ref().map(|weights| Packed::new(weights.iter().copied())),
            notes: self.notes.as_ref().map(pack_notes),
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Batch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Encoded::deserialize(deserializer)?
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
        fn a_batch_survives_the_wire(values in vec(any::<u64>(), 0..50), shift in 0..64u32, damage: (usize, u8)) {
            let mut notes = Notes::default();
            values.iter().for_each(|value| notes.push(&value.to_le_bytes()[..(value % 8) as usize]));
            let batch = Batch {
                len: values.len(),
                columns: vec![(7, values.iter().map(|value| Id(value >> shift)).collect())],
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

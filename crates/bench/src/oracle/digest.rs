//! An answer in sixteen bytes: the number of its rows, and the sum of their hashes.
//!
//! A sum ignores order but not multiplicity (exclusive or would lose a row that came three times). Where
//! order matters, each row's hash is seeded with its position.

use anyhow::Result;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Numbers, Row, results};
use crate::graph::Value;
use crate::workload::Layout;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Digest {
    pub rows: u64,
    sum: u64,
}

impl Digest {
    /// Of a document in the SPARQL JSON results format.
    pub fn of_json(json: &[u8], layout: &Layout, numbers: Numbers) -> Result<Digest> {
        let mut digester = Digester::new(layout);
        results::read_rows(json, &layout.columns, numbers, &mut |row| digester.add(row))?;
        Ok(digester.finish())
    }
}

pub struct Digester {
    is_ordered: bool,
    digest: Digest,
    bytes: Vec<u8>,
}

impl Digester {
    pub fn new(layout: &Layout) -> Digester {
        Digester { is_ordered: layout.is_ordered, digest: Digest::default(), bytes: Vec::new() }
    }

    pub fn add(&mut self, row: &Row) {
        self.bytes.clear();
        for value in row {
            let (tag, text, annotation) = match *value {
                None => (0, "", ""),
                Some(Value::Iri(iri)) => (1, iri, ""),
                Some(Value::Text(text)) => (2, text, ""),
                Some(Value::Tagged(text, language)) => (3, text, language),
                Some(Value::Typed(text, datatype)) => (4, text, datatype),
            };
            // UTF-8 never has the byte 0xFF.
            for piece in [&[tag], text.as_bytes(), &[0xFF], annotation.as_bytes(), &[0xFF]] {
                self.bytes.extend_from_slice(piece);
            }
        }
        let seed = if self.is_ordered { self.digest.rows } else { 0 };
        self.digest.sum = self.digest.sum.wrapping_add(xxh3_64_with_seed(&self.bytes, seed));
        self.digest.rows += 1;
    }

    pub fn finish(self) -> Digest {
        self.digest
    }
}

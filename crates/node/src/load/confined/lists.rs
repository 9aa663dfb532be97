//! The lists that a confined loader sends in place of store files.
//!
//! A list of terms holds each term's encoded text and then a byte that UTF-8 never has. The terms are in the order of
//! their ids, and those of one bucket and kind in the order of their texts.
//!
//! A list of triples holds three LEB128 numbers for each: its columns, XORed with those of the triple
//! before. The tag of an id is rotated to the bottom first, so that a stored id is a small number.

use std::io::Write;

use hexad_model::{Error, Id, Order, Result, TermRef};
use sha2::{Digest, Sha256};

pub(super) const TERM_END: u8 = 0xFF;
const TAG_BITS: u32 = u64::BITS - Id::PAYLOAD_BITS;
const NUMBER_BYTES_MAX: usize = 10;
/// How much of a list's SHA-256 is in its name.
const HASH_BYTES: usize = 24;
const BUFFER_BYTES: usize = 256 << 10;

/// What a list holds, and so which store file is made of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ListKind {
    Terms,
    Triples(Order),
}

impl ListKind {
    fn prefix(self) -> String {
        match self {
            Self::Terms => "terms".into(),
            Self::Triples(order) => format!("{order:?}").to_lowercase(),
        }
    }

    /// The name of the list of this kind that has this hash.
    pub(super) fn name(self, hash: Sha256) -> String {
        hash.finalize()[..HASH_BYTES].iter().fold(self.prefix(), |name, byte| format!("{name}{byte:02x}"))
    }

    /// The kind of the list that has this name.
    pub fn of_name(name: &str) -> Result<Self> {
        let mut kinds = Order::ALL.into_iter().map(Self::Triples).chain([Self::Terms]);
        let kind = kinds
            .find(|kind| name.strip_prefix(&kind.prefix()).is_some_and(|hash| hash.len() == 2 * HASH_BYTES));
        kind.ok_or_else(|| Error::Invalid(format!("{name:.100?} is not the name of a list")))
    }
}

/// Streams one list to `sink`.
pub struct ListWriter<W> {
    kind: ListKind,
    sink: W,
    buffer: Vec<u8>,
    hash: Sha256,
    previous: [Id; 3],
}

impl<W: Write> ListWriter<W> {
    /// The sink needs no buffer of its own.
    pub fn new(sink: W, kind: ListKind) -> Self {
        Self { kind, sink, buffer: Vec::new(), hash: Sha256::new(), previous: [Id(0); 3] }
    }

    /// Adds to a list of terms. They must come by bucket, then by kind, and then by text.
    pub fn push_term(&mut self, term: TermRef<'_>) -> Result<()> {
        self.buffer.extend_from_slice(term.encoded().as_bytes());
        self.buffer.push(TERM_END);
        self.write_from(BUFFER_BYTES)
    }

    /// Adds to a list of triples. Each has its columns in the list's order, and is greater than the one before.
    #[inline]
    pub fn push_triple(&mut self, columns: [Id; 3]) -> Result<()> {
        for (id, above) in columns.into_iter().zip(self.previous) {
            let mut number = (id.0 ^ above.0).rotate_left(TAG_BITS);
            while number >= 0x80 {
                self.buffer.push(number as u8 | 0x80);
                number >>= 7;
            }
            self.buffer.push(number as u8);
        }
        self.previous = columns;
        self.write_from(BUFFER_BYTES)
    }

    #[inline]
    fn write_from(&mut self, buffered_bytes: usize) -> Result<()> {
        if self.buffer.len() >= buffered_bytes {
            self.hash.update(&self.buffer);
            self.sink.write_all(&self.buffer)?;
            self.buffer.clear();
        }
        Ok(())
    }

    /// Writes the rest, and returns the name under which the list must be sent.
    pub fn finish(mut self) -> Result<String> {
        self.write_from(0)?;
        Ok(self.kind.name(self.hash))
    }
}

/// Takes the triple that follows `previous` from the front of `bytes`. `None` if they end before it does.
#[inline]
pub(super) fn take_triple(bytes: &mut &[u8], previous: [Id; 3]) -> Result<Option<[Id; 3]>> {
    let (mut columns, mut rest) = (previous, bytes.iter());
    for column in &mut columns {
        let mut number = 0u64;
        for position in 0.. {
            let Some(&byte) = rest.next() else { return Ok(None) };
            if position == NUMBER_BYTES_MAX {
                return Err(Error::Invalid("a list of triples is malformed".into()));
            }
            number |= u64::from(byte & 0x7f) << (7 * position);
            if byte < 0x80 {
                break;
            }
        }
        column.0 ^= number.rotate_right(TAG_BITS);
    }
    *bytes = rest.as_slice();
    Ok(Some(columns))
}

//! Where the text of a row goes: straight into a buffer, or into a list of pieces that are escaped later.
//!
//! A row may repeat a long literal in hundreds of columns, and escaping may make each six times as long. As pieces it
//! takes a few words for each column, and can be written a slice at a time.

/// Appends a text to a buffer, in some format. The escapes of a text's slices, one after another, mean the same.
pub type Escape = fn(&str, &mut Vec<u8>);

/// No escape is more than this many times as long as its text.
pub const ESCAPED_BYTES_PER_BYTE_MAX: usize = 6;
const SLICE_BYTES: usize = 1 << 10;

/// A text that has yet to be escaped.
pub struct Piece<'t> {
    text: &'t str,
    escape: Escape,
}

impl Piece<'_> {
    /// Writes the next short slice of it. Returns false if nothing was left.
    pub fn write_some(&mut self, out: &mut Vec<u8>) -> bool {
        let slice;
        (slice, self.text) = self.text.split_at(self.text.floor_char_boundary(SLICE_BYTES));
        (self.escape)(slice, out);
        !slice.is_empty()
    }
}

pub enum Out<'o, 't> {
    Buffer(&'o mut Vec<u8>),
    Pieces(&'o mut Vec<Piece<'t>>),
}

impl<'t> Out<'_, 't> {
    #[inline]
    pub fn escaped(&mut self, text: &'t str, escape: Escape) {
        match self {
            Self::Buffer(buffer) => escape(text, buffer),
            Self::Pieces(pieces) => pieces.push(Piece { text, escape }),
        }
    }

    /// Adds texts that need no escaping.
    #[inline]
    pub fn put<const N: usize>(&mut self, texts: [&'t str; N]) {
        for text in texts {
            self.escaped(text, verbatim);
        }
    }
}

#[inline]
pub fn verbatim(text: &str, out: &mut Vec<u8>) {
    out.extend_from_slice(text.as_bytes());
}

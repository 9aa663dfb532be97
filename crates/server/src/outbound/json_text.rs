//! Repairs the text of a JSON answer as it is read, so that one literal with a bad character does not cost all the rows.
//!
//! Bytes that are not UTF-8 become U+FFFD, control characters in a string are escaped, and a byte order mark goes.

use std::io::{self, Cursor, Read, Write};

use encoding_rs::{Decoder, UTF_8};

const READ_BYTES: usize = 4 << 10;

pub(super) struct JsonText<R> {
    bytes: R,
    /// `None` after the last byte.
    decoder: Option<Decoder>,
    repaired: Cursor<Vec<u8>>,
    is_in_string: bool,
    is_escaped: bool,
}

impl<R: Read> JsonText<R> {
    pub fn new(bytes: R) -> Self {
        let decoder = Some(UTF_8.new_decoder_with_bom_removal());
        Self { bytes, decoder, repaired: Cursor::default(), is_in_string: false, is_escaped: false }
    }

    fn refill(&mut self, mut decoder: Decoder) -> io::Result<()> {
        let mut raw = [0; READ_BYTES];
        let count = self.bytes.read(&mut raw)?;
        let mut text = String::with_capacity(decoder.max_utf8_buffer_length(count).expect("a small buffer"));
        let (_, decoded, _) = decoder.decode_to_string(&raw[..count], &mut text, count == 0);
        assert_eq!(decoded, count, "there is room for all of it");
        self.decoder = (count > 0).then_some(decoder);

        let mut repaired = Vec::with_capacity(text.len());
        for byte in text.bytes() {
            if self.is_in_string && byte < b' ' {
                write!(repaired, "\\u{byte:04x}")?;
            } else {
                repaired.push(byte);
            }
            self.is_in_string ^= byte == b'"' && !self.is_escaped;
            self.is_escaped = byte == b'\\' && !self.is_escaped;
        }
        self.repaired = Cursor::new(repaired);
        Ok(())
    }
}

impl<R: Read> Read for JsonText<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.repaired.position() == self.repaired.get_ref().len() as u64
            && let Some(decoder) = self.decoder.take()
        {
            self.refill(decoder)?;
        }
        self.repaired.read(buffer)
    }
}

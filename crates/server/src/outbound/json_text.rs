//! Repairs the text of a JSON answer as it is read, so that one literal with a bad character does not cost all the rows.
//!
//! Bytes that its charset lacks become U+FFFD, control characters in a string are escaped, and a byte order mark goes.

use std::io::{self, Cursor, Read, Write};

use encoding_rs::{Decoder, WINDOWS_1252};
use hexad_formats::{encoding_named, is_latin1};
use hexad_model::{Error, Result};

const READ_BYTES: usize = 4 << 10;

pub(super) struct JsonText<R> {
    bytes: R,
    /// `None` after the last byte.
    decoder: Option<Decoder>,
    is_latin1: bool,
    repaired: Cursor<Vec<u8>>,
    is_in_string: bool,
    is_escaped: bool,
    /// Whether any bytes have become U+FFFD.
    pub has_replaced: bool,
}

impl<R: Read> JsonText<R> {
    /// A byte order mark overrules the `charset` of its media type.
    pub fn new(bytes: R, charset: Option<&str>) -> Result<Self> {
        let label = charset.unwrap_or("utf-8");
        let encoding =
            encoding_named(label).ok_or_else(|| Error::Invalid(format!("its charset {label} is unknown")))?;
        let (decoder, is_latin1) = (Some(encoding.new_decoder()), is_latin1(encoding, label));
        Ok(Self {
            bytes,
            decoder,
            is_latin1,
            repaired: Cursor::default(),
            is_in_string: false,
            is_escaped: false,
            has_replaced: false,
        })
    }

    fn refill(&mut self, mut decoder: Decoder) -> io::Result<()> {
        let mut raw = [0; READ_BYTES];
        let count = self.bytes.read(&mut raw)?;
        let mut text = String::with_capacity(decoder.max_utf8_buffer_length(count).expect("a small buffer"));
        let (_, decoded, has_replaced) = decoder.decode_to_string(&raw[..count], &mut text, count == 0);
        self.has_replaced |= has_replaced;
        assert_eq!(decoded, count, "there is room for all of it");
        // The library has no decoder for Latin-1, from which Windows-1252 differs in 27 characters.
        if self.is_latin1 && decoder.encoding() == WINDOWS_1252 {
            text = encoding_rs::mem::decode_latin1(&WINDOWS_1252.encode(&text).0).into_owned();
        }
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

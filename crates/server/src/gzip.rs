//! Compressing an answer chunk by chunk, for clients that ask for it.

use std::io::Write;

use axum::http::{HeaderMap, header};
use flate2::Compression;
use flate2::write::GzEncoder;

use crate::parameters::header_list;
use crate::results::weighted;

pub struct Gzip(Box<GzEncoder<Vec<u8>>>);

impl Gzip {
    /// The compressor's tables and window.
    pub const SIZE_BYTES: usize = 384 << 10;

    pub fn is_accepted(headers: &HeaderMap) -> bool {
        let codings = header_list(headers, header::ACCEPT_ENCODING);
        codings
            .split(',')
            .map(weighted)
            .any(|(name, quality)| name.eq_ignore_ascii_case("gzip") && quality > 0)
    }

    pub fn new() -> Self {
        Self(Box::new(GzEncoder::new(Vec::new(), Compression::fast())))
    }

    /// All of `chunk` can be read from what this returns. The `last` one ends the stream.
    pub fn compress(&mut self, chunk: &[u8], last: bool) -> Vec<u8> {
        (self.0.write_all(chunk))
            .and_then(|()| if last { self.0.try_finish() } else { self.0.flush() })
            .expect("writing to memory");
        std::mem::take(self.0.get_mut())
    }
}

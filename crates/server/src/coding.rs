//! Compressing an answer chunk by chunk, for clients that ask for it.
//!
//! Rows of IRIs shrink to a thirteenth either way, and zstd does that twice as fast (journal/long-answers.md).

use std::io::Write;

use axum::http::{HeaderMap, header};
use flate2::Compression;
use flate2::write::GzEncoder;

use crate::parameters::header_list;
use crate::results::weighted;

const ZSTD_LEVEL: i32 = 1;
/// What repeats in an answer does so within a few rows, and a longer window takes memory.
const ZSTD_WINDOW_BITS: u32 = 15;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Coding {
    Gzip,
    Zstd,
}

impl Coding {
    /// The one that the client likes best, if it accepts any.
    pub fn accepted(headers: &HeaderMap) -> Option<Self> {
        let codings = header_list(headers, header::ACCEPT_ENCODING);
        let known = |(name, quality): (&str, _)| {
            let coding = [Self::Gzip, Self::Zstd].into_iter().find(|it| name.eq_ignore_ascii_case(it.name()));
            coding.filter(|_| quality > 0).map(|coding| (quality, coding))
        };
        let offered = codings.split(',').map(weighted).filter_map(known);
        offered.max_by_key(|&(quality, coding)| (quality, coding == Self::Zstd)).map(|(_, coding)| coding)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Gzip => "gzip",
            Self::Zstd => "zstd",
        }
    }
}

pub enum Compressor {
    Gzip(Box<GzEncoder<Vec<u8>>>),
    Zstd(Box<zstd::Encoder<'static, Vec<u8>>>),
}

impl Compressor {
    /// Its tables and its window.
    pub const SIZE_BYTES: usize = 384 << 10;

    pub fn new(coding: Coding) -> Self {
        match coding {
            Coding::Gzip => Self::Gzip(Box::new(GzEncoder::new(Vec::new(), Compression::fast()))),
            Coding::Zstd => {
                let mut encoder = zstd::Encoder::new(Vec::new(), ZSTD_LEVEL).expect("the level is valid");
                encoder.window_log(ZSTD_WINDOW_BITS).expect("the window is valid");
                Self::Zstd(Box::new(encoder))
            }
        }
    }

    pub fn coding(&self) -> Coding {
        match self {
            Self::Gzip(_) => Coding::Gzip,
            Self::Zstd(_) => Coding::Zstd,
        }
    }

    /// All of `chunk` can be read from what this returns. The `last` one ends the stream.
    pub fn compress(&mut self, chunk: &[u8], last: bool) -> Vec<u8> {
        let compressed = match self {
            Self::Gzip(it) => (it.write_all(chunk))
                .and_then(|()| if last { it.try_finish() } else { it.flush() })
                .map(|()| it.get_mut()),
            Self::Zstd(it) => (it.write_all(chunk))
                .and_then(|()| if last { it.do_finish() } else { it.flush() })
                .map(|()| it.get_mut()),
        };
        std::mem::take(compressed.expect("writing to memory"))
    }
}

#[test]
fn the_coding_with_the_highest_quality_is_chosen_and_zstd_among_equals() {
    for (accepted, chosen) in [
        ("gzip, deflate, br, zstd", Some(Coding::Zstd)),
        ("ZSTD, gzip", Some(Coding::Zstd)),
        ("zstd;q=0.5, gzip", Some(Coding::Gzip)),
        ("zstd;q=0, br", None),
    ] {
        let headers = HeaderMap::from_iter([(header::ACCEPT_ENCODING, accepted.parse().unwrap())]);
        assert_eq!(Coding::accepted(&headers), chosen, "{accepted}");
    }
}

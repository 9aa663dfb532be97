//! From a document's stored bytes to its text.

use std::io::{self, BufReader, Read};

use liblzma::stream::{CONCATENATED, Stream};
use oxrdfio::{JsonLdProfileSet, RdfFormat};

const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];
const ZSTD_MAGIC: &[u8] = &[0x28, 0xb5, 0x2f, 0xfd];
/// `pzstd` begins its files with a skippable frame.
const ZSTD_SKIPPABLE_MAGIC: &[u8] = &[0x50, 0x2a, 0x4d, 0x18];
const XZ_MAGIC: &[u8] = &[0xfd, b'7', b'z', b'X'];
const BZIP2_MAGIC: &[u8] = b"BZh";
const COMPRESSED_SUFFIXES: [&str; 5] = [".gz", ".zst", ".zstd", ".xz", ".bz2"];
/// Enough for the header of a zstd frame, and for that of an xz stream and its first block.
const HEADER_BYTES_MAX: u64 = 64;
/// What an xz decoder takes besides its window.
const XZ_STATE_BYTES: u64 = 256 << 10;
/// The window of `xz -9`, which is assumed if the header does not say.
const XZ_WINDOW_BYTES_USUAL_MAX: usize = 64 << 20;
const BZIP2_BYTES_MAX: usize = 4 << 20;
const BUFFER_BYTES: usize = 64 << 10;

type Text<'a> = Box<dyn Read + Send + 'a>;

/// The text of a document that is plain, gzip, zstd, xz or bzip2. Reading it fails if the compressed stream is cut off or
/// damaged, or if zstd or xz needs a window of more than `window_bytes_max`.
///
/// The first bytes decide, because browsers and proxies decompress files without renaming them. `name` only
/// tells an empty file, which is an empty document, from a compressed one that has lost all its bytes.
pub fn decompress<'a>(
    name: &str,
    stored: impl Read + Send + 'a,
    window_bytes_max: usize,
) -> io::Result<Text<'a>> {
    decompress_reserving(name, stored, window_bytes_max, |_| ())
}

/// As [`decompress`], but `reserve` is told the window of the first frame or block before that is allocated.
pub fn decompress_reserving<'a>(
    name: &str,
    stored: impl Read + Send + 'a,
    window_bytes_max: usize,
    reserve: impl FnOnce(usize),
) -> io::Result<Text<'a>> {
    let (header, stored) = peek(Box::new(stored))?;
    let magic = &header[..header.len().min(ZSTD_MAGIC.len())];
    let window_bytes = match magic {
        XZ_MAGIC => Some(xz_window_bytes(&header).unwrap_or(XZ_WINDOW_BYTES_USUAL_MAX)),
        _ if magic.starts_with(BZIP2_MAGIC) => Some(BZIP2_BYTES_MAX),
        _ => zstd_window_bytes(&header),
    };
    if let Some(window_bytes) = window_bytes {
        reserve(window_bytes);
    }
    let buffered = |bytes| BufReader::with_capacity(BUFFER_BYTES, bytes);
    let text: Text<'a> = if magic.starts_with(GZIP_MAGIC) {
        Box::new(flate2::bufread::MultiGzDecoder::new(buffered(stored)))
    } else if magic == ZSTD_MAGIC || magic == ZSTD_SKIPPABLE_MAGIC {
        let mut decoder = zstd::Decoder::with_buffer(buffered(stored))?;
        decoder.window_log_max(window_bytes_max.max(1).ilog2().clamp(10, 31))?;
        Box::new(decoder)
    } else if magic == XZ_MAGIC {
        let stream = Stream::new_stream_decoder(window_bytes_max as u64 + XZ_STATE_BYTES, CONCATENATED)?;
        Box::new(liblzma::bufread::XzDecoder::new_stream(buffered(stored), stream))
    } else if magic.starts_with(BZIP2_MAGIC) {
        Box::new(bzip2::bufread::MultiBzDecoder::new(buffered(stored)))
    } else if magic.len() < ZSTD_MAGIC.len() && without_compression_suffix(name).is_some() {
        return Err(io::Error::other("the compressed file is empty or cut off"));
    } else {
        stored
    };
    let (start, text) = peek(text)?;
    if start.is_empty() && magic == ZSTD_SKIPPABLE_MAGIC {
        // `pzstd` announces each frame of data with a skippable one, and the data never came.
        return Err(io::Error::other("the compressed file is empty or cut off"));
    }
    Ok(text)
}

/// Whether `stored` begins as a compressed file does.
pub fn is_compressed(stored: &[u8]) -> bool {
    [GZIP_MAGIC, ZSTD_MAGIC, ZSTD_SKIPPABLE_MAGIC, XZ_MAGIC, BZIP2_MAGIC]
        .iter()
        .any(|magic| stored.starts_with(magic))
}

/// The syntax that a name such as `genes.ttl.gz` stands for, if it is one that can be read.
pub fn format_of_name(name: &str) -> Option<RdfFormat> {
    match extension(name)?.as_str() {
        "nt" | "ntriples" => Some(RdfFormat::NTriples),
        "nq" | "nquads" => Some(RdfFormat::NQuads),
        "ttl" | "turtle" => Some(RdfFormat::Turtle),
        "trig" => Some(RdfFormat::TriG),
        "rdf" | "xml" | "owl" | "rdfxml" => Some(RdfFormat::RdfXml),
        "jsonld" => Some(RdfFormat::JsonLd { profile: JsonLdProfileSet::empty() }),
        _ => None,
    }
}

/// The last extension that is not that of a compression, in lower case.
pub(crate) fn extension(name: &str) -> Option<String> {
    Some(without_compression_suffix(name).unwrap_or(name).rsplit_once('.')?.1.to_ascii_lowercase())
}

fn without_compression_suffix(name: &str) -> Option<&str> {
    let (stem, suffix) = name.split_at(name.rfind('.')?);
    COMPRESSED_SUFFIXES.iter().any(|known| known.eq_ignore_ascii_case(suffix)).then_some(stem)
}

/// The window that a [frame's header](https://www.rfc-editor.org/rfc/rfc8878#section-3.1.1.1) asks for.
fn zstd_window_bytes(header: &[u8]) -> Option<usize> {
    const SINGLE_SEGMENT: u8 = 1 << 5;
    let &[flags, window, ..] = header.strip_prefix(ZSTD_MAGIC)? else { return None };
    let base = 1_u64 << (10 + (window >> 3));
    let declared = (flags & SINGLE_SEGMENT == 0).then_some(base + base / 8 * u64::from(window & 7));
    let content_bytes = zstd::zstd_safe::get_frame_content_size(header).ok().flatten();
    declared.into_iter().chain(content_bytes).min()?.try_into().ok()
}

/// The window of an [xz stream's](https://tukaani.org/xz/xz-file-format.txt) first block, if LZMA2 is its only filter.
fn xz_window_bytes(header: &[u8]) -> Option<usize> {
    const STREAM_HEADER_BYTES: usize = 12;
    const LZMA2: u8 = 0x21;
    let [_, flags, rest @ ..] = header.get(STREAM_HEADER_BYTES..)? else { return None };
    // The top two flags announce the block's sizes, each of which ends with its first byte below 0x80.
    let mut rest = rest;
    for _ in 0..(flags >> 6).count_ones() {
        rest = &rest[rest.iter().position(|&byte| byte < 0x80)? + 1..];
    }
    let &[LZMA2, 1, bits @ ..40, ..] = rest else { return None };
    Some((2 | usize::from(bits & 1)) << (bits / 2 + 11))
}

/// The first bytes, and a reader that still starts with them.
fn peek(mut bytes: Text<'_>) -> io::Result<(Vec<u8>, Text<'_>)> {
    let mut start = Vec::new();
    bytes.by_ref().take(HEADER_BYTES_MAX).read_to_end(&mut start)?;
    Ok((start.clone(), Box::new(io::Cursor::new(start).chain(bytes))))
}

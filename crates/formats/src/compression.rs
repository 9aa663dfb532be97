//! From a document's stored bytes to its text.

use std::io::{self, BufReader, Read};

use oxrdfio::{JsonLdProfileSet, RdfFormat};

use crate::windows::{XzDecoder, ZSTD_MAGIC, ZSTD_SKIPPABLE_MAGIC, ZstdDecoder};

const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];
const XZ_MAGIC: &[u8] = &[0xfd, b'7', b'z', b'X'];
const BZIP2_MAGIC: &[u8] = b"BZh";
const COMPRESSED_SUFFIXES: [&str; 5] = [".gz", ".zst", ".zstd", ".xz", ".bz2"];
const BZIP2_BYTES_MAX: usize = 4 << 20;
const BUFFER_BYTES: usize = 64 << 10;

type Text<'a> = Box<dyn Read + 'a>;

/// The text of a document that is plain, gzip, zstd, xz or bzip2. Reading it fails if the compressed stream is cut off or
/// damaged, or if zstd or xz needs a window of more than `window_bytes_max`.
///
/// The first bytes decide, because browsers and proxies decompress files without renaming them. `name` only
/// tells an empty file, which is an empty document, from a compressed one that has lost all its bytes.
pub fn decompress<'a>(name: &str, stored: impl Read + 'a, window_bytes_max: usize) -> io::Result<Text<'a>> {
    decompress_reserving(name, stored, window_bytes_max, |_| ())
}

/// As [`decompress`], but `reserve` is told the window of each frame or block before that is allocated.
pub fn decompress_reserving<'a>(
    name: &str,
    stored: impl Read + 'a,
    window_bytes_max: usize,
    mut reserve: impl FnMut(usize) + 'a,
) -> io::Result<Text<'a>> {
    let (magic, stored) = peek(Box::new(stored))?;
    let buffered = |bytes| BufReader::with_capacity(BUFFER_BYTES, bytes);
    let text: Text<'a> = if magic.starts_with(GZIP_MAGIC) {
        Box::new(Gzip(flate2::bufread::MultiGzDecoder::new(buffered(stored))))
    } else if magic == ZSTD_MAGIC || magic == ZSTD_SKIPPABLE_MAGIC {
        Box::new(ZstdDecoder::new(buffered(stored), window_bytes_max, reserve)?)
    } else if magic == XZ_MAGIC {
        Box::new(XzDecoder::new(buffered(stored), window_bytes_max, reserve)?)
    } else if magic.starts_with(BZIP2_MAGIC) {
        reserve(BZIP2_BYTES_MAX);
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

/// Explains the error of a file that has other bytes after its end, which the library takes for a bad header.
struct Gzip<R>(R);

impl<R: Read> Read for Gzip<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).map_err(|error| match error.to_string().as_str() {
            "invalid gzip header" => io::Error::other(
                "bytes that are not gzip, such as zeros, follow a part of it. If it is whole, decompress it with `zcat` first",
            ),
            _ => error,
        })
    }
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
pub fn extension(name: &str) -> Option<String> {
    Some(without_compression_suffix(name).unwrap_or(name).rsplit_once('.')?.1.to_ascii_lowercase())
}

fn without_compression_suffix(name: &str) -> Option<&str> {
    let (stem, suffix) = name.split_at(name.rfind('.')?);
    COMPRESSED_SUFFIXES.iter().any(|known| known.eq_ignore_ascii_case(suffix)).then_some(stem)
}

/// The first bytes, and a reader that still starts with them.
fn peek(mut bytes: Text<'_>) -> io::Result<(Vec<u8>, Text<'_>)> {
    let mut start = Vec::new();
    bytes.by_ref().take(ZSTD_MAGIC.len() as u64).read_to_end(&mut start)?;
    Ok((start.clone(), Box::new(io::Cursor::new(start).chain(bytes))))
}

//! Opens one input: finds its syntax from its name, and its compression from its first bytes.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use hexad_model::{Error, Result};
use indicatif::ProgressBar;
use oxrdfio::RdfFormat;

const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];
const ZSTD_MAGIC: &[u8] = &[0x28, 0xb5, 0x2f, 0xfd];
/// `pzstd` begins its files with a skippable frame.
const ZSTD_SKIPPABLE_MAGIC: &[u8] = &[0x50, 0x2a, 0x4d, 0x18];
const BYTE_ORDER_MARK: &[u8] = &[0xef, 0xbb, 0xbf];
const COMPRESSED_BUFFER_BYTES: usize = 256 << 10;

pub(crate) type Reader = Box<dyn Read + Send>;

/// One document to load. It is opened when its turn comes, since there may be thousands.
pub(crate) struct Source {
    /// What error messages call it.
    pub name: String,
    pub format: RdfFormat,
    pub base_iri: Option<String>,
    /// As stored, if known.
    pub size_bytes: Option<u64>,
    pub open: Box<dyn Fn() -> io::Result<Reader> + Send + Sync>,
}

impl Source {
    /// `-` is standard input.
    pub fn from_path(path: &Path, format: Option<RdfFormat>, base_iri: Option<&str>) -> Result<Self> {
        let base_iri = base_iri.map(str::to_owned);
        if path == Path::new("-") {
            // N-Quads includes N-Triples.
            let format = format.unwrap_or(RdfFormat::NQuads);
            let open = Box::new(|| Ok(Box::new(io::stdin()) as Reader));
            return Ok(Self { name: "standard input".into(), format, base_iri, size_bytes: None, open });
        }
        let name = path.display().to_string();
        let metadata = path.metadata().map_err(|error| Error::Invalid(format!("{name}: {error}")))?;
        if metadata.is_dir() {
            return Err(Error::Invalid(format!("{name} is a folder; name the files in it")));
        }
        let format = format
            .or_else(|| format_of_name(&name))
            .or((!metadata.is_file()).then_some(RdfFormat::NQuads))
            .ok_or_else(|| Error::Invalid(format!("{name}: the name gives no syntax; use --format")))?;
        let base_iri = base_iri.or_else(|| {
            let url = reqwest::Url::from_file_path(std::path::absolute(path).ok()?).ok()?;
            oxrdf::NamedNode::new(url).ok().map(oxrdf::NamedNode::into_string)
        });
        let path = path.to_owned();
        let open = Box::new(move || Ok(Box::new(File::open(&path)?) as Reader));
        Ok(Self { name, format, base_iri, size_bytes: metadata.is_file().then_some(metadata.len()), open })
    }

    /// The document's text. `progress` counts its stored bytes.
    pub fn read(&self, progress: &ProgressBar) -> io::Result<Reader> {
        let (magic, stored) = peek(Box::new(progress.wrap_read((self.open)()?)))?;
        let buffered = |bytes| BufReader::with_capacity(COMPRESSED_BUFFER_BYTES, bytes);
        let text: Reader = if magic.starts_with(GZIP_MAGIC) {
            Box::new(flate2::bufread::MultiGzDecoder::new(buffered(stored)))
        } else if magic == ZSTD_MAGIC || magic == ZSTD_SKIPPABLE_MAGIC {
            Box::new(zstd_decoder(buffered(stored))?)
        } else {
            stored
        };
        let (start, mut text) = peek(text)?;
        if start.starts_with(BYTE_ORDER_MARK) {
            text.read_exact(&mut [0; BYTE_ORDER_MARK.len()])?;
        }
        Ok(text)
    }
}

fn zstd_decoder<R: BufRead>(bytes: R) -> io::Result<zstd::Decoder<'static, R>> {
    let mut decoder = zstd::Decoder::with_buffer(bytes)?;
    // Large dumps are often made with `--long=31`.
    decoder.window_log_max(31)?;
    Ok(decoder)
}

/// The first four bytes, and a reader that still starts with them.
fn peek(mut bytes: Reader) -> io::Result<(Vec<u8>, Reader)> {
    let mut start = Vec::new();
    bytes.by_ref().take(4).read_to_end(&mut start)?;
    Ok((start.clone(), Box::new(io::Cursor::new(start).chain(bytes))))
}

fn format_of_name(name: &str) -> Option<RdfFormat> {
    let name = name.to_ascii_lowercase();
    let name = [".gz", ".zst", ".zstd"].iter().find_map(|suffix| name.strip_suffix(suffix)).unwrap_or(&name);
    parse_format(name.rsplit_once('.')?.1).ok()
}

/// Reads a syntax's name, extension or media type.
pub(crate) fn parse_format(name: &str) -> Result<RdfFormat, String> {
    match name.to_ascii_lowercase().replace(['-', '/'], "").as_str() {
        "nt" | "ntriples" | "applicationntriples" => Ok(RdfFormat::NTriples),
        "nq" | "nquads" | "applicationnquads" => Ok(RdfFormat::NQuads),
        "ttl" | "turtle" | "textturtle" => Ok(RdfFormat::Turtle),
        "trig" | "applicationtrig" => Ok(RdfFormat::TriG),
        "rdf" | "xml" | "owl" | "rdfxml" | "applicationrdf+xml" => Ok(RdfFormat::RdfXml),
        _ => Err("the syntaxes are nt, nq, ttl, trig and rdf".into()),
    }
}

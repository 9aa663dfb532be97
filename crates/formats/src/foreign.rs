//! Formats that ontologies and datasets are published in, and that hexad does not read. Each is named, with a
//! command that converts it, since a syntax error on line 1 would help nobody.

use std::io::Read;

use hexad_model::{Error, Result};
use oxrdfio::{JsonLdProfileSet, RdfFormat};

use crate::compression::{extension, is_compressed};
use crate::document::without_byte_order_marks;
use crate::meter::unreadable;

/// How much of a document is looked at.
const START_BYTES: u64 = 4096;
/// Where a tar archive has its mark, and the two forms of that.
const TAR_MARK_AT: usize = 257;
const TAR_MARKS: [&[u8]; 2] = [b"ustar\0", b"ustar  \0"];

const ROBOT: &str = "convert it with ROBOT: `robot convert --input FILE --output FILE.ttl`";
const SAVE_AS_CSV: &str = "save its sheet as \"CSV UTF-8\", and load that with --mapping";

struct Foreign {
    name: &'static str,
    extension: &'static str,
    /// No document that hexad reads can begin with one of these.
    starts: &'static [&'static str],
    remedy: &'static str,
}

const OWL_XML: Foreign =
    Foreign { name: "OWL/XML (not RDF/XML)", extension: "owx", starts: &[], remedy: ROBOT };
const TAR: Foreign = Foreign {
    name: "a tar archive",
    extension: "tar",
    starts: &[],
    remedy: "unpack it with `tar -xf`, and load the folder",
};
const TRIX: Foreign = Foreign {
    name: "TriX (not RDF/XML)",
    extension: "trix",
    starts: &[],
    remedy: "convert it with Jena: `riot --syntax trix --output nquads FILE`",
};
const FORMATS: [Foreign; 12] = [
    TAR,
    Foreign { extension: "tgz", ..TAR },
    TRIX,
    Foreign {
        name: "a 7-Zip archive",
        extension: "7z",
        starts: &["7z\u{FFFD}\u{FFFD}'"],
        remedy: "unpack it with `7z x`",
    },
    Foreign {
        name: "the OBO format",
        extension: "obo",
        starts: &["format-version:", "[Term]"],
        remedy: ROBOT,
    },
    Foreign {
        name: "OWL functional syntax",
        extension: "ofn",
        starts: &["Prefix(", "Prefix (", "Ontology(", "Ontology ("],
        remedy: ROBOT,
    },
    Foreign {
        name: "OWL Manchester syntax",
        extension: "omn",
        starts: &["Prefix: ", "Ontology:"],
        remedy: ROBOT,
    },
    OWL_XML,
    Foreign {
        name: "HDT",
        extension: "hdt",
        starts: &["$HDT"],
        remedy: "convert it with `hdt2rdf FILE FILE.nt`",
    },
    Foreign {
        name: "a ZIP archive",
        extension: "zip",
        starts: &["PK\x03\x04"],
        remedy: "unpack it with `unzip`, and load the folder. Save a workbook as CSV",
    },
    Foreign { name: "an Excel workbook", extension: "xlsx", starts: &[], remedy: SAVE_AS_CSV },
    Foreign { name: "an Excel workbook", extension: "xls", starts: &[], remedy: SAVE_AS_CSV },
];

impl Foreign {
    fn refusal(&self) -> Error {
        Error::Invalid(format!("this is {}, which hexad does not read; {}", self.name, self.remedy))
    }
}

/// Fails if a name such as `go.obo.gz` stands for a format that is known, but cannot be read.
pub fn refuse_by_name(name: &str) -> Result<()> {
    let extension = extension(name);
    FORMATS
        .iter()
        .find(|format| extension.as_deref() == Some(format.extension))
        .map_or(Ok(()), |it| Err(it.refusal()))
}

/// Whether an invalid line is one of a web page, or of a server's error. A download that fails halfway may put that after
/// part of a line.
pub(crate) fn is_from_web_page(line: &[u8]) -> bool {
    // In a literal it is only text.
    let line = line.split(|&byte| byte == b'"').next().unwrap_or_default().to_ascii_lowercase();
    let tags = ["<html>", "<html ", "<!doctype html", "</html>", "</title>", "</h1>", "<?xml "];
    line.starts_with(b"http/1.")
        || tags.iter().any(|tag| memchr::memmem::find(&line, tag.as_bytes()).is_some())
}

/// Whether an XML element is more likely to be the root of a web page, or of a service's answer, than a class of RDF.
pub(crate) fn is_root_of_error_page(namespace: &str, name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    // A vocabulary's namespace ends in a separator, since names are appended to it. Other XML has no need of one.
    !namespace.ends_with(['#', '/', ':'])
        || namespace == "DAV:"
        || ["html", "problem", "envelope", "status"].contains(&name.as_str())
        || ["error", "exception"].iter().any(|word| name.contains(word))
        || ["fault", "response", "result"].iter().any(|word| name.ends_with(word))
}

/// Fails if a text begins as UTF-16 or UTF-32 does: with its mark, or with two characters of ASCII.
pub(crate) fn refuse_wide_encoding(text: &[u8]) -> Result<()> {
    let encoding = match text {
        [0xFF, 0xFE, 0, 0, ..] | [0, 0, 0xFE, 0xFF, ..] => "UTF-32",
        [0xFF, 0xFE, ..] | [0xFE, 0xFF, ..] => "UTF-16",
        [1..=127, 0, 1..=127, 0, ..] => "UTF-16LE",
        [0, 1..=127, 0, 1..=127, ..] => "UTF-16BE",
        _ => return Ok(()),
    };
    Err(Error::Invalid(format!(
        "this text is in {encoding}, and must be in UTF-8; convert it with `iconv -f {encoding} -t UTF-8`"
    )))
}

/// The first bytes of `text`, unless they are those of a format that cannot be read. Files called `.owl` come in most.
pub(crate) fn read_start(text: &mut impl Read) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    text.take(START_BYTES).read_to_end(&mut bytes).map_err(unreadable)?;
    if bytes.get(TAR_MARK_AT..).is_some_and(|rest| TAR_MARKS.iter().any(|mark| rest.starts_with(mark))) {
        return Err(TAR.refusal());
    }
    if is_compressed(&bytes) && str::from_utf8(&bytes).is_err() {
        return Err(Error::Invalid("this is compressed twice; decompress it once, and load that".into()));
    }
    let start = String::from_utf8_lossy(without_byte_order_marks(&bytes));
    let first_line = from_first_statement(&start);
    if let Some(format) =
        FORMATS.iter().find(|it| it.starts.iter().any(|start| first_line.starts_with(start)))
    {
        return Err(format.refusal());
    }
    let tags = first_line.strip_prefix('<').unwrap_or_default();
    let root = tags.split('<').find(|tag| !tag.starts_with(['?', '!'])).unwrap_or_default();
    match root.split_whitespace().next().unwrap_or_default() {
        "Ontology" if root.contains("ontologyIRI=") || start.contains("<Prefix name=") => {
            Err(OWL_XML.refusal())
        }
        _ if root.contains("\"http://www.w3.org/2004/03/trix/")
            || root.contains("'http://www.w3.org/2004/03/trix/") =>
        {
            Err(TRIX.refusal())
        }
        _ => Ok(bytes),
    }
}

/// A text without the blank lines and comments at its start.
fn from_first_statement(mut text: &str) -> &str {
    while text.trim_start().starts_with(['#', '!']) {
        text = text.trim_start().split_once(['\n', '\r']).map_or("", |(_, rest)| rest);
    }
    text.trim_start()
}

/// The syntax that a text must be in, if it begins so, and cannot be in the `declared` one.
pub(crate) fn other_syntax(start: &[u8], declared: RdfFormat) -> Option<RdfFormat> {
    let start = String::from_utf8_lossy(without_byte_order_marks(start));
    let text = from_first_statement(&start).to_ascii_lowercase();
    let begins = |starts: &[&str]| starts.iter().any(|start| text.starts_with(start));
    let is_json =
        text.trim_start_matches(['[', '{', ' ', '\t', '\r', '\n']).starts_with("\"@") && begins(&["[", "{"]);
    match declared {
        RdfFormat::RdfXml | RdfFormat::JsonLd { .. }
            if begins(&["@prefix", "@base", "prefix ", "base ", "<http://", "<https://"]) =>
        {
            Some(RdfFormat::Turtle)
        }
        RdfFormat::JsonLd { .. } if is_json => None,
        _ if is_json => Some(RdfFormat::JsonLd { profile: JsonLdProfileSet::empty() }),
        RdfFormat::RdfXml => None,
        _ => (begins(&["<?xml ", "<rdf:rdf "]) && text.contains("<rdf:rdf")).then_some(RdfFormat::RdfXml),
    }
}
